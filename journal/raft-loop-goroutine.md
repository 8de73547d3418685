# The Raft loop has its own goroutine again

`f8c2cbb` ran iterations on the goroutine that brought the event, for a gain of [0 to 3%](ingest-cpu.md). Any HTTP handler could then be
inside Raft, so panics had to be recovered, and a violated invariant became an endless reopening of the data directory. `20115ca`
reverts that.

`bench ingest --signals traces,logs --duration 5m`, before and after alternately, on a 32-core EPYC VM with a busy host. CPU-seconds per
million records:

| Signal | On callers' goroutines | On its own |
|---|---|---|
| Spans | 49.4, 40.7, 32.2, 28.5 | 31.7, 33.0, 37.9, 37.5 |
| Logs | 28.9, 15.1, 15.9, 16.2 | 13.2, 12.9, 13.7, 14.0 |

No cost is visible, but the runs cannot resolve 3%: the VM waited 29 to 263 s per run for its host's CPUs, and more in the left column.
The lower figures for logs are therefore not claimed as a gain.
