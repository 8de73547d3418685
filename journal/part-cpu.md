# The CPU time of flush and merge

## Problem

In the first profile on real machines, flush took 17% of all CPU time and merge 10%. The floor is the sum of separately measured
prototype stages, with summaries. The benchmark is that of [part-layout.md](part-layout.md); it reports process CPU time with
garbage collection.

| ns per record, 8 shards: median (range) of 3 alternating runs | First version, afa3ec4 | f06efe4 | Floor |
|---|---|---|---|
| Flush, metrics | 232 (216–259) | 197 (193–229) | 95–168 |
| Flush, spans | 1,092 (1,065–1,391) | 1,149 (1,094–1,440) | 465–883 |
| Flush, logs | 1,751 (1,751–2,343) | 1,848 (1,711–2,148) | 1,212–2,111 |
| Merge, metrics | 197 (185–207) | 155 (147–200) | 42–84 |
| Merge, spans | 1,208 (1,186–1,269) | 964 (942–1,297) | 543–713 |
| Merge, logs | 2,901 (2,300–3,216) | 1,716 (1,514–1,896) | 597–791 |
| Second merge, metrics | | 98 (97–128) | |
| Second merge, spans | | 450 (442–623) | |
| Second merge, logs | | 177 (160–177) | |

That table is from an otherwise idle 32-core AMD EPYC virtual machine. With 40 shards, f06efe4 flushes in 259, 1,333 and 2,250 ns, and
merges in 170, 1,119 and 1,915 ns. The single changes below were measured on a busy machine, where differences under 15% are noise.

## Changes

| Change | Effect by itself |
|---|---|
| Reuse the file buffer and the merge's pending rows | Merge: logs 3,374 to 2,708, spans 1,858 to 1,397, metrics 231 to 190. First-touch page faults are expensive on these machines. |
| Copy words into a buffer per template and slot, and classify 8 bytes at a time | **Flush unchanged** (2,406 to 2,330). |
| Decode a slot at a time, and decompress streams on demand | Reading all log columns 966 to 600; searching for a number 352 to 93 |
| Merge bodies by template, and decode into reused memory | Merge: logs 2,455 to 2,207, spans 1,570 to 1,142; 42% fewer bytes allocated for logs |
| Merge bodies a source template at a time instead of a slot at a time | No measurable change |
| Copy large blocks instead of rewriting them | Second merge: logs about 2,000 to 263, spans about 1,200 to 246. The threshold for spans was then doubled, to keep their size. |
| Keep word positions while mining, then collect them per template into reused buffers (d7d9a92) | Flush of logs: 2,370–2,407 to 1,877–1,999 with 8 shards, and 2,731–2,767 to 2,191–2,250 with 40 |

**Three layouts of the mined words.** The first kept positions and made a pass over the bodies for each slot, which missed the cache on
every word. The second (ca98e4c) copied each word into a buffer of its slot. That only moved the misses: a flushed block has
thousands of slots with about 20 words each, so every buffer was cold. The third keeps positions, reads each body once, and writes into
some 20 buffers that all templates share.

**Merging by template** mines two made-up examples of each input template, which differ in every slot. The ordinary miner then
yields the union of the slots, and comparing the two examples tells which slots an input has. The gain was smaller than the expected
half, because a flushed template has few bodies, and the work per slot dominates.

## Not done

- **Summaries are rebuilt in a merge, not merged.** A flushed metric summary has about one row per 3 samples, so decoding it should cost about
  as much as building it from columns that are decoded anyway. Rebuilding is also right for any time partition or output split.
- **Flushing bodies with a fast general compressor** would save an estimated 1 µs a line, but about double the flushed bytes, which are written twice
  and cross the network twice. It was not built.

## What remains

The first merge is 1.4 to 2.2 times the top of its floor's range, and the profile is flat: zstd, re-interning of dictionaries, and
per-slot work on small templates. In a flush of metrics, summaries take half of the time or more.
[record-cpu.md](record-cpu.md) has the later changes.
