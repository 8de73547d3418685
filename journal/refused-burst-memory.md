# The memory of a refused burst

## Problem

200 streams sent 20 times their tenant's limit of 2 MiB/s for 30 s, beside 600 quiet streams, and one of five nodes was killed. The summed resident
memory grew by 1,310 MiB, against a target of 1,024.

## Cause

The guess was that refused bodies are retained. They are not: a node refuses before it reads them. In a heap profile, the 63 MB of one node were
mostly memtables of the accepted rows and four pooled histogram counters of 4 MB. With `GOGC=300`, the heap then grew to four times the live size,
although the node allocated only 7 MB/s.

## Options

Five nodes with five voters and the default memory budget, at a load average of 50 to 90 on 32 cores. The growth is from the start of the burst to the peak,
and the CPU time that of the four surviving nodes.

| Rows per quiet batch, one a second | Version | Growth, MiB | Peak, MiB | CPU seconds |
|---|---|---|---|---|
| 10 | 0.2.0, with three voters | 603 | 891 | 50 |
| 10 | `GOGC=300` | 814 | 1,240 | 85 |
| 10 | `GOGC=100` | 512 | 903 | 77 |
| 30 | `GOGC=300` | 1,014 / 929 / 944 | 1,528 / 1,397 / 1,390 | 70 / 75 / 91 |
| 30 | **50 to 300, by the allocation rate** | 616 / 657 / 629 | 973 / 1,014 / 986 | 76 / 88 / 87 |

A fixed 100 [raised the acknowledgement p99](ingest-cpu.md#no-gain) at a high rate. The collector's work per second is the allocation rate divided by
`GOGC`, so a node now chooses the lowest value that keeps it below 32 MiB of marking a second. From 80 MiB/s of allocation, that is 300 as before.

One of the 90,000 quiet batches of the new version got 429, for a reason that was not recorded.
