# Reading a few rows of a block

## Problem

A trace has one or two rows in each of several blocks of up to 65,536 spans, and [smaller blocks](part-layout.md) do not fit the byte target.
With empty caches, trace lookup and search were no faster than VictoriaTraces.

The first guess was decoding time. Profiles of a running cluster explained only half of the first request after a restart.
The rest was page faults: on this virtual machine, touching a new MiB cost about 3.5 CPU-ms. `perf record -e page-faults -g` then named
the allocations, and was a better guide than the CPU profile.

## Changes

| Change | Effect |
|---|---|
| Gather the selected values from the decompressed page, instead of decoding the column, taking rows and copying them | One commit with the next two, measured together below |
| Pool the buffers of reads, pages and parsed templates | A regular expression over 8.9M lines touched 125 MiB instead of 397 |
| Compare trace IDs inside the page, after a 16,384-bit filter for lists | The binary search in 20 IDs had been 18% of a search's CPU |
| Compare dense integers, and a span's start, without building values | That had been 55 of the 139 MiB that a search touched |
| Encode Jaeger spans on the nodes that hold them, and convert four traces at a time | A warm search had been 26 ms of serial work on the coordinator |
| Cache a task's small page on the worker too | A repeated listing had been cached only on the node that coordinated it |

Old and new alternately, on 10 minutes of compacted data, five nodes on 16 shared cores, load average about 26:

| Read | Empty caches, ms: old | New | CPU-ms: old | New | Warm, ms: old | New |
|---|---|---|---|---|---|---|
| Trace by ID | 44 / 36 / 42 | 19 / 34 / 24 | 172 / 178 / 162 | 81 / 85 / 93 | 5.5 / 4.8 / 5.0 | 4.4 / 6.1 / 5.1 |
| Trace search | 125 / 136 / 168 | 65 / 108 / 76 | 775 / 852 / 735 | 347 / 385 / 403 | 40 / 36 / 29 | 14 / 15 / 15 |
| Rare token | 19 / 21 / 23 | 22 / 27 / 20 | 87 / 85 / 97 | 83 / 90 / 72 | 16 / 16 / 20 | 5.0 / 5.1 / 4.4 |
| Newest 100 lines | 40 / 41 / 37 | 37 / 32 / 46 | 348 / 326 / 310 | 262 / 285 / 226 | 24 / 19 / 21 | 5.2 / 5.2 / 5.4 |
| Count by merchant | 74 / 92 / 87 | 74 / 73 / 92 | 755 / 908 / 852 | 641 / 700 / 525 | 17 / 17 / 17 | 17 / 16 / 22 |

## What remains

- A lookup reads, verifies and decompresses every column of each block with a match: 13 MB for a 17 kB trace. Pages that can be
  decompressed separately would avoid that, at some cost in bytes, of which spans have 0.4 to spare.
- A search for 20 traces touches 80% of the rows, because their spans are spread over all hosts and a block spans the part's whole time.

## A failure: collapsing rows for counts

A count by one dictionary column needs only one weighted row per distinct code. Commit bbaaa06 did that. The count by merchant took 269 CPU-ms
in a running cluster, against 271 before, so it was removed. The passes over rows were not the cost: looking up each block's distinct
values in the group table takes nearly as long as decoding the column. After a restart, the up to 12 tables per part and
the cached columns touch 100 MiB, which doubles the CPU time.

## A failure: decoding a block's columns in parallel

A lookup reads about five blocks, so most cores are idle during it. Commit ffc8910 divided the columns of each among up to four free scheduler
slots. With emptied caches a lookup took 10.4 / 9.6 / 11.4 ms instead of 10.8 / 10.1 / 11.5. After a restart it was no faster and used a
quarter more CPU time. It was removed. The machine was shared, which can have hidden a gain on idle cores.
