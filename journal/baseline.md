# The baseline commit

The tag `baseline` is commit 8adf004, the first on which the benchmarks ran end to end. Later versions are measured against it.

## Method

A fresh 32-vCPU AMD EPYC virtual machine that ran nothing else. Five nodes shared 16 vCPUs. The baseline and commit 5f3957a
alternated, three runs each, under the benchmark program of 5f3957a:

    bench investigations --executable BINARY --prepared-dir D --warmup 30s --rounds 3 --repeats 1 --kills 1
    bench ingest --executable BINARY --corpus CORPUS --repeats 1

The corpus is 10 minutes of the generator behind the peers' reference figures, with the new seed 7. The host had other tenants:
the virtual CPUs waited 22, 47 and 65 s in the baseline's runs, and 27, 7 and 144 s in those of 5f3957a. The last run is the
worst in most rows, and it is kept.

## Main job

| p99, ms | Baseline | 5f3957a | Target |
|---|---|---|---|
| 200 at once, run 1 | 677 / 661 / 662 | 186 / 198 / 206 | 250 |
| Run 2 | 412 / 480 / 459 | 232 / 198 / 214 | |
| Run 3 | 1,120 / 1,082 / 440 | 198 / 208 / 182 | |
| Empty caches, cold baselines | 976 / 933 / 720 | 340 / 328 / 512 | 1,500 |
| While a node is killed | 1,600 / 1,776 / 1,264 | 990 / 1,248 / 1,360 | 5,000 |
| One alone, empty caches | 190 / 215 / 308 | 116 / 142 / 287 | 100 |
| Acknowledgement | 142 / 118 / 111 | 11.5 / 15.6 / 18.8 | 25 |
| Acknowledgement, only during rounds | 240 / 178 / 152 | 18 / 26.5 / 42 | |
| CPU-s of a warm round (range) | 6.0 to 16.3 | 2.5 to 3.4 | |

Both versions answered every request correctly. The median warm round is 3.3 times faster. The steps are in
[investigation-latency.md](investigation-latency.md).

## Ingest

| | Baseline, CPU-s per million | 5f3957a | Target | Bytes per record, both | Target |
|---|---|---|---|---|---|
| Metrics | 2.63 / 2.74 / 3.06 | 2.51 / 2.47 / 2.80 | 1.5 | 1.23 | 1.5 |
| Spans | 32.0 / 35.2 / 35.9 | 30.1 / 29.9 / 45.2 | 10 | 39.6 | 40 |
| Logs | 18.7 / 19.3 / 19.8 | 16.1 / 16.2 / 22.1 | 8 | 54.9 | 56 |

Ingest CPU fell by 5 to 16% in the two quiet pairs, and rose for spans and logs in the disturbed one. That is within the
spread, so it is not a demonstrated gain.

Converted to one request, the medians of 5f3957a are 1.3 ms for 500 samples, 1.0 ms for 34 spans and 2.0 ms for 124 log lines.
The three are so close that a fixed cost per request probably dominates: HTTP, forwarding, three log writes with their fsyncs,
and the Raft messages. Of the span figure, 90% is spent before the last acknowledgement. The targets were derived from costs
per record, and that was the wrong model for batches this small.

## What the measurement got wrong first

- An early run at a load average of 150 did not finish its first round in 80 s, and shard leaders changed repeatedly. That
  exposed the false sequence gap in [client-retries.md](client-retries.md).
- A round lasts about 200 ms, during which only about 60 batches arrive. An acknowledgement p99 over the whole period can
  hide what those batches see, so the benchmark prints both.
- Only 15-minute windows were measured at first. The early run above used 2-minute windows to save time, and its failure was
  put down to the machine's load. It was the window: a later run on commit d370356 had a p99 of 67 s and cost 477 CPU-s, with
  47% of the profile in the raw scan of metric points that short windows selected. With summaries instead (commit 11d2f08), the
  same case costs 4.7 to 5.5 CPU-s, with a p99 of 388 to 428 ms on a less loaded machine.

## Release 0.2.0

It was timed alternately with release 0.1.0, not with the baseline, so this comparison joins two separate measurements by the same method.

| | Baseline | 0.2.0 |
|---|---|---|
| p99 of 200 at once, ms | 412 to 1,120 | 66 to 88 |
| Empty caches, cold baselines, ms | 720 to 976 | 319 to 490 |
| Ingest, CPU-s per million points, spans and lines (medians) | 2.74, 35.2, 19.3 | 1.73, 20.2, 10.5 |
