# A slow node forwards its investigations

**Problem.** In [run 3](full-size-runs.md#run-3), the last five requests of two warm rounds all entered at the node from which the host withheld two thirds of the CPU time. Reads avoided that node, but a 24th of the
requests ran on it, which is more than 1%. It was not degraded, which takes five times the median latency for 9 s.

## The signal

A request waits for the scheduler after each of its calls. At the start of the full load, 24 machines had these averages of that delay, in five samples 2 s apart:

| Withheld CPU time | Machines | Largest delay, ms |
|---|---|---|
| 0 to 2% | 14 | 0 to 3 |
| 4 to 7% | 6 | 1 to 14 |
| 12 to 21% | 3 | 7 to 12 |
| 34% | 1 | 65 |

## Options

| Option | Verdict |
|---|---|
| Forward while the node is behind | Its threshold of 25 ms protects ingest, and misses all but one of those machines. |
| Forward by `Busy`, as reads shed | A slow node that has given up its leaderships need not be busy. Not measured. |
| Hedge the whole request on a second node | Not built. Both attempts would pin a snapshot and store a report. |
| **Forward at 4 ms and twice the median, to a random node of the faster half** | Chosen. If all are slow, none forwards. |

Only new requests move. A running search can itself be what delays the node, and would start again elsewhere. The call also moved to the lane of queries: it had waited behind copies of files.

The gain was not measured alone. In [run 5](full-size-runs.md#run-5), 8 to 30% of the requests of a round were forwarded, and a starved node did not raise the p99.
