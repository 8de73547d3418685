# A load generator whose signals agree, at any scale

## Problem

Three users need simulated telemetry. The accuracy evaluation needs incidents with known causes, in which metrics, spans and
logs tell the same story. The benchmarks need the specified rates. The full-scale run needs 60,000 hosts from several
machines, without the generators costing as much as the cluster.

## Decisions

**Every process simulates every call tree.** A trace crosses hosts, so splitting the hosts between processes splits traces.
The options were to route spans between generators, to split the fleet into disconnected call graphs, or to let each process
run the same seeded simulation and keep only its hosts' spans. The last needs no communication and allows calls between
domains, so only it was built. Its cost is the repeated simulation: 9.3 of 74.9 CPU-s in a 20 s run of one eighth of the
full load. A test checks that three partitions together equal the unpartitioned bytes.

**Metrics and logs are derived from the spans** of each flush, not drawn independently. A fault is written once, as a change to
requests, and appears in all three signals with consistent sizes. The weakness: the engine is evaluated on a world in which
the signals never disagree.

**A metrics request is a template.** Every number in an OTLP data point has a fixed size, so each service's 500 points are
encoded once, and a host's request is a copy with the numbers overwritten.

Generating and encoding 10 simulated seconds, without compression, on one encoding goroutine (`BenchmarkGenerate`, shared
machine): 0.26 s at 1/100 scale, and 2.8 s for one sixteenth of the full load.

## What went wrong

**The generator invented a latency tail.** The first run on real machines reported an acknowledgement p99 of about 320 ms
that did not move. Against a server that only sleeps 8 ms, one eighth of the full load gave a p99 of 12.5 and 17.2 ms in two
steady 5 s intervals, but 552 ms over the whole 20 s run: at the end, all 22,500 streams sent their closing batch at one
instant. The progress line also printed the cumulative quantile, so one early burst looked like a constant. Closing batches
are now spread over 5 s, and progress lines show each interval's own quantiles. That this explains all of the 320 ms was not
confirmed.

**It cost more than estimated.** The estimate was 1.5 cores per eighth of the full load, and real machines showed 2.8. A local
profile has 37% in zstd, 12% in the call trees and 9% in encoding logs. Sending uncompressed would multiply the bytes by about
five, and the network was the tighter limit. One shared `zstd.Encoder` rotates its match tables between cores, so it was
replaced by a `sync.Pool` of encoders. CPU seconds for a 15 s run, both versions at the same time on an overloaded machine:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Shared encoder | 54.6 | 52.2 | 53.1 |
| Pool | 47.0 | 48.6 | 46.2 |

That is 11%. Caching compressed payloads would gain more, but repeated data would flatter the store's compression.

**A fault in one signal changed the others.** A log-only fault drew from the simulation's random generator, which shifted every
later draw, so the spans differed from those of the fault-free run. The statistics were unaffected, but the test that a
scenario changes only its own signals could not pass. Each signal now has its own seed, and inert faults draw nothing.
