# Unshared requests at full load

The benchmark shifted one pair of windows by under 40 s, so it measured caches. It now gives each request its own windows or none, injects twelve
independent incidents, and counts an extra cause as wrong. On it, 0.2.0 took 1 to 2 s at 1/100 of the load, where it had reported 66 to 490 ms.

## Roofline

24 machines have 96 cores. Ingest takes 33, and their network tunnels about 25. During rounds the nodes never used more than 45, so about
11 cores answer requests. A p99 of 1 s therefore allows 11 CPU-s per round: 20 ms for a scoped request, and 200 ms for a fleet-wide one, of
which the screen of 4,000 services may take half, or 25 µs each. It takes 114 µs.

## Runs

One run per commit, on different machines, so the gains within a row are joint. `shared-raw-reads.md`, `rollups.md` and `full-load-ingest.md` have
each change's own gain on one machine. `docs/scaling.md` has the method and the last run.

| Commit | New | Ingest, cores | p99 of the first round, s | Own windows | Only `service` |
|---|---|---|---|---|---|
| f77aea2 | The symptom-first engine and rollups | 43.6 | 74 | 35, without incidents | 12, without incidents |
| 3dd593e | No needless search for callees; samples on one owner; group commit; reused buffers | 35.8 | 11.5 | 5.6 | 2.4 |
| a048d96 | Samples only where harm enters | | 8.0 | 5.2 / 3.8 | 1.3 / 0.8 |
| 0210718 | Stragglers are repeated on standbys; reused memtables | 33.2 | 5.3 | 3.5 / 4.2 / 3.2 | 1.8 / 1.3 / 1.0 |

## What only the full load showed

- **The search for callees** fetched 400 trace IDs for each leaf service. Probing every part's filter was most of the first build's query CPU.
- **A restart of all nodes never recovered.** Each node made every leader summarize its whole memtable, timed out and began again. A nested
  `admission.Run` with the outer context also waited for its own slot, so flushes took 23 s and ingest fell to 0.6 of the load. After both fixes, the
  same restart recovered in under 4.5 minutes.
- **One machine sets the p99.** Slot time for investigations ranged from 6 to 29 s per node, while the cluster used only 5 more cores than when idle.
  Repeating a straggler's part on its standbys has no figure of its own; rounds used 44 cores with it and 42 to 44 without.
- **Wrong answers.** The first, partial cell of a service served as a baseline (53 of 200 wrong), and a canary was blamed on its hosts (24 to 34).
  Both are fixed. A canary that fails 40 of 429 requests, against 30 of 2,041 on the old version, is still often missed in its first 3 minutes.

## Not yet tried

- A first pass over a few totals per service, or findings per service and minute that do not depend on the request. Either needs an accuracy check.
- Sharing the detail step, which each request repeats for about 100 services.
- Finding why the first round after a restart costs 133 CPU-s at 1/100 of the load, and why coverage behind gateways leaves many answers inconclusive.
- Windows of 15 minutes, 1 hour and 6 hours at full load, and a comparison with 8adf004.
