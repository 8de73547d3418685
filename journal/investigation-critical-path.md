# The critical path of one investigation

## Problem

At 1/100 scale, one investigation with empty caches took 116 to 287 ms against a target of 100, and the acknowledgement p99 during
rounds was 18 to 42 ms against 25. The steps ran one after another: list the services, count the spans of the probe, scan them, screen,
check coverage, explain, collect evidence, store.

## Changes

`docs/performance.md` has the total, which includes other changes since the release to summaries and scans. The shared machine had a load
average of 75 to 160, where wall time said nothing, so most changes have only a share of a profile from before them. None was timed alone on a cluster.

| Commit | Change | Evidence |
|---|---|---|
| ba4bb3d | Coverage skips a source whose closed sessions precede the window. | Checks took 0.75 CPU-s in three warm rounds that cost 5.2. The fast path used the lowest watermark of all sessions, so no restarted source took it. |
| 0d05cbe | Memtables list their services from their index, not from summaries. | The listing takes 5 to 8 ms on a quiet machine, and no longer waits for summaries, which take 5 to 13 ms. |
| 8839988 | The named service, or the whole fleet, is screened during the probe. Stream tables are built beside both. | In quiet traces the first screening ends 10 to 16 ms before the probe, and the coverage step takes under 1 ms. |
| 8839988 | Epochs with the same span count in the probed slice share the graph. | The probe took 0.61 CPU-s of the same 5.2. |
| e22a559 | Decoding summaries sorts keys, not rows. | `BenchmarkDecodeMinutes`, medians of 15 and of 25 alternating runs: a merged part went from 173 and 152 to 125 and 99 ns a row. Forty flushes of one minute got **slower**, from 139 and 141 to 204 and 179. |
| 94effde | Scanned blocks are decoded in parallel, operations are parsed once, and traces are grouped by a counting sort. | `BenchmarkNewSpanSet`, without the decoding: 960 / 1,110 / 1,146 to 706 / 726 / 600 ns a span. |

At 8839988, on a quiet machine and with only the hot baseline stored, ten scoped investigations took 45 to 99 ms. The slowest, with 9 services:

| ms | Step |
|---|---|
| 0 to 9 | Pin and listing |
| 9 to 38 | Probe: count 4, scan 10, decoding and linking 13 |
| 38 to 66 | Screening of the other 8 services |
| 66 to 87 | Explanation |
| 87 to 97 | Evidence and storage |

## Wrong guesses and what remains

- The benchmark's row for one investigation drew only scoped requests. A fleet-wide one, now a row of its own, takes 110 to 176 ms and misses the target. It is
  bound by CPU: 0.9 to 1.5 CPU-s, of which decoding summaries is two fifths. Storing the description of each series' window would avoid most of that.
- Sorting keys was expected to be neutral for flushes, where a key has one row. It adds an indirection there, and the first two runs on the loaded
  machine hid the loss.
- Screening every service during the probe would shorten large scopes, but makes each small one cost as much as a fleet-wide one. Following peer names during
  the probe was estimated to save 10 ms at the cost of more round trips for 200 at once. Neither was built.
- The release's own figures vary with the host: its scoped investigation took 78 to 93 ms in the first run and 380 to 412 ms in the third, at 0.4 and 2.6 CPU-s.
  So the gain for one scoped investigation is within that range. The gain for 200 at once, 66 to 88 ms against 105 to 166, is not.
