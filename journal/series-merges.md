# Merging metrics by hour and by day

## Problem

At the full load, a first merge covers about 38 s, and its outputs were final. Each series was in about 2,300 parts a day, with four samples in each. Small clusters hid that, because their
parts are small and merge into days. `bench history` imports that layout. On it, 0.6.0 spent 183 CPU-s on one service's 30-day SLO ratio, and answered 503 after 158 s.

The merge is a transposition: an hour is about 32 GB in 250 parts, each with a third of all services, and a rewrite must consume its inputs whole and commit within 10 minutes.

## Dividing the work

| Option | Result |
|---|---|
| One job for a whole window, with renewed reservations | Not built. A day would be hours of work that one crash or one erasure discards. |
| Inputs that stay, with a narrower range of services | Not built. Every reader would have to ignore rows that a part still has. |
| Jobs by service that rewrite the rows beyond their boundary as remainders | Not built. It gives exact boundaries for an estimated 10% more work by day, and 50% by hour. |
| **Jobs of whole parts, and tasks by service that open only their own inputs** | Chosen. It needs no new format, and commits like a merge of small parts. |

A job has up to 18 GiB on 24 nodes. The boundaries of parts differ from merge to merge, so a job of some services leaves those at its edge with alternating times in two outputs. PromQL divides runs at their gaps
only if the pieces have 16 samples, and one overlap makes a whole rate fall back from digests to samples. So an hour is halved by time, which gives two parts per service at the full load. A day is divided by service, because its pieces are long.
A service above one task's 256 MiB is divided by time, and fills parts of its own.

Two levels mark the outputs. A rule on the parts' durations was rejected: one late host stretches a part, and a large service's outputs would qualify again for ever.

## The order of the rows

The existing merge goes origin by origin, and divides each 16 MiB of pending rows by name. Merged again, its inputs drift apart, and the result is a concatenation.
The new layout orders blocks by service, name, origin and series.

Six hours of 4 services and 40 hosts of the simulated fleet, 43 million points, merged in one process from parts of 37.5 s. The machine had a load average of 60, which the CPU times include:

| | Bytes per point | CPU ns per point | Separate ranges per name |
|---|---|---|---|
| Inputs | 3.17 | | |
| Half hours, existing merge | 1.77 | 236 | |
| Then six hours, existing merge | 1.96 | 153 | 11.8 |
| **Half hours, by series** | 1.82 | 297, 300 | |
| Then six hours, whole series | 2.07 | 211, 213 | |
| **Then six hours, large names divided by time** | 1.88 | 236, 230 | 1 |

I expected longer series to be smaller and much cheaper to merge. Neither holds beyond half an hour; the cause was not examined. Dividing by time was meant only to keep short reads of old days cheap, and is also smaller.

- **Several cursors per input.** The first merge writes a service above about 100,000 series as several ranges of origins, each with all names. With one cursor, series had gaps. The merge now reads the keys of such blocks first, and gives each ascending chain a cursor.
- **Runs of many series.** A heap operation for four rows is too dear, so a run takes up to 64 series. Pending rows then end only after every cursor has passed the last key taken. Without that, the series at each end alternated between two blocks.
- **Sorting.** Those runs arrive out of time order, and sorting was 19% of the profile. Sorting whole runs, and not extending long ones, made it 6%. The day then took 203 ns. The hour took 327 and 354 at a load average of 110, so its gain is unproven.
- **Aligned reads.** A block is about 60 KB, so objects are read in ranges of 1 MiB. In the test, 32 adjacent blocks lie in 4 such ranges, and took 33 requests before.

## Measurements

`bench history --nodes 3`, on a shared machine with load averages of 60 to 120, with empty caches. One counter has 300 series at 10 s. 0.6.0 ran once, and not alternately with this build. Its object reads are not counted, and are at least one per part.

| SLO ratio | 0.6.0, CPU-s (wall s) | Merged, three runs | Ratio | Object reads |
|---|---|---|---|---|
| 30 days, the last 4 to 5 in hours | 183 (158), and then 503 | 4.9, 4.9, 5.1 (1.4 to 1.7) | Below 0.028 | 210 to 215, from 43,200 parts |
| 5 days | 41 (17) | 0.87, 0.92, 1.10 (0.3 to 0.5) | 0.021 to 0.027 | 25 to 28, from 7,200 parts |

The results of 5 days have equal bytes in both releases, as have those of 15 minutes in both runs. 0.6.0 has no result for 30 days. A read of 15 minutes stayed at 0.01 to 0.07 CPU-s.
The 30 days ran before the change of the sorting. The peer was not run; an earlier measurement had 1.6 CPU-s, so three times that remains for stored digests.

With `--duration 1h --services 150 --hosts 60 --names 25`, one task of the full size merged 60 parts with 183 million points. It took 51 CPU-s on all nodes together, or 282 ns a point, and its node had a peak of 1.2 GB.
247 MB became 161 MB. The largest service's ratio fell from 1.16 to 0.21 CPU-s.

At 3 million points a second, both merges thus take **1.5 cores** of this saturated machine, and 2 while old data remains. The aim was 1. An idle processor should need a third less, which was not measured.
Nothing ran on 24 nodes, so the duration of a whole job, an estimated 3 to 5 minutes, and its effect on investigations are unmeasured. A job that fails twice is halved.

The first runs of the benchmark measured the rollups that a cluster builds after an import. It now waits until the nodes are idle.

## The catalog

The merges remove only 4% of the entries, because logs and spans are most of them. `TestVoterHoldsThreeTimesTheFullLoadWithinItsBudget -load-factor N` measures the live heap of a voter's two states, with 14 days of warm parts.

| Load | Entries | Before, at 807 bytes each | After | Packed in a checkpoint |
|---|---|---|---|---|
| 3 times | 2.5 million | 2.0 GB | **1.18 GB** | 0.34 GB |
| 10 times | 8.3 million | 6.7 GB | 3.9 GB | 1.14 GB |

The 807 bytes were measured at 0.3 times the load. The budget is 12% of 12 GiB, or 1.55 GB, together with buffers and parsed series. Four changes were measured only together: segments share their names, the set of copies is a bitmap,
an absence is a pointer, and the index of the parts on disks is gone, because nearly all other parts are archived. At ten times, the checkpoint still exceeds the limit of one RPC. `bench catalog` was not run again.
Planning the new merges took 18% of a complete pass over 865,000 parts, before its four scans of them became two.
