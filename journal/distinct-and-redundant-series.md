# Distinct series stay apart, and redundant Prometheus servers count once

Both are decided when data is read. Ingest, batch digests and stored rows are unchanged.

## Series that differ only in their scope or resource

PromQL gave an OTLP series only the promoted resource attributes. Two libraries with one counter name, or two databases of one
PostgreSQL server, became one series: a sum of 42 read 30, and one of 23 read 20.

| Option | Why not, or cost |
|---|---|
| Always add `otel_scope_name` and all resource attributes | `a / b` across two libraries stops matching. Each release starts new series, so a sum of gauges doubles for 5 minutes. |
| Promote all but a list of descriptive namespaces | The same for `team` or `release`, and it still merges what differs in a listed attribute. |
| **Add a label if a matcher requires it, or if concurrent series collide without it** | Chosen. The labels of a result depend on its range and data. |

Only the third was built. "Concurrent" first meant overlapping time ranges, which a rollback also has. It now means samples within a second,
or alternating ones. Two lone samples show neither; splitting them always broke the differential test against Prometheus across a release, so
they are split unless they differ only in a version. Splitting listings, which have no times, gave 295 series for Prometheus's 152, and was dropped.

At first `by`, `on`, `label_replace` and every matcher added a resource attribute. That made results of 0.4.0 worse: `sum by (team) (m) / sum(m)` became empty,
and a change of the attribute counted a gauge twice for 5 minutes and duplicated the left side of a join with `target_info`. A matcher that rejects the empty value
selected no such series in 0.4.0, so only that adds one now. The first rule is in the commit "Keep distinct series apart in PromQL, and merge replicas".
A process in a crash loop, with one sample per start, also looked like alternating streams; a stream must now resume to be concurrent.

The series index had no scopes. They follow its origins, where release 0.4.0 ignores them. For an older part, a query reads the origin column of the matching blocks.

## Pairs of Prometheus servers

A pair doubled every sum, and the stop of one server was reported as halved traffic.

| Option | Why not |
|---|---|
| Elect a server at ingest, as Mimir does | It drops acknowledged samples, loses the failover time, and needs a label that names the pair. Shards of one Prometheus would hide each other. |
| Drop the label and interleave the samples | `count_over_time` doubles, clock skew looks like counter resets, and the two servers' batches arrive out of order, which is a permanent gap in the rollups. |
| Keep a rollup per server and pick one when reading | A cell sums a service's instances, which different pairs can scrape. |
| **Prefer one server for each series, and fill its gaps** | Chosen. |

PromQL and native aggregates see all times of a series, and share `FindReplicaGaps`. A native aggregate needs a scan of those times first, because
the two copies can be on different nodes. Rollups cannot look ahead: a point counts unless the preferred server has one in the last interval plus 10 s.
A failover therefore looks like one missed scrape, and loses no increase. In 30 random histories, every cell outside the reported gaps equals that
from the rows, and healthy pairs with up to 5 s of delay cause no gap.

Cells of release 0.4.0 count both servers, which would read as halved traffic after the upgrade. They do not tell which services have a pair.

| Option | Outcome |
|---|---|
| Raise the rollups' format version | Not built. Every cluster would rebuild 8 days of metrics from rows, and lose the older cells. |
| Make gaps for a service when its next scrape shows a replica label | Built first, and wrong. A pair that was silent kept its doubled cells, and upgraded nodes answered a pinned investigation by another rule than the others (scores of 0.98 and 0.99). |
| Read all series indexes at the upgrade | Not built: 12 million parts at the full load. |
| **Follow the epoch's cluster version, and check old cells at their first read** | Chosen. The series indexes of the read's times name the services with a pair, and only their cells become gaps. |

The first read of each old 5 minutes therefore opens their parts, once per node. A new node copies unchecked cells with their mark. The bucket's copy lists them as gaps.

Runs with real processes found what the unit tests had not:

- Two Prometheus servers were compared with a third. A counter reset just as the preferred one stopped was taken for clock skew, which hid up to a minute of samples.
  A decrease is now skew only if it is under half, and the other server's own samples show no reset.
- After an upgrade from 0.4.0, a report said "fell from 80/s to 8/s" where the truth was 40/s. The first guess was that the rollups' gaps were filled from a peer
  with doubled cells. The code allowed that, and they now come from rows, but the cause was the cache of evidence queries, whose key lacked the cluster version.

`replica`, Thanos's example label, is not recognized: database exporters use it for different things, and merging those would be a wrong answer.

## Cost

CPU milliseconds per query, summed over three nodes on a busy machine, with 10,000 series over 10 minutes in parts. Each cell is the range of three alternating runs.

| Data | Query | 0.4.0 | First version | Now |
|---|---|---|---|---|
| A pair | Instant `sum by (…) (rate(…))` | 49–62 | 255–272 | 56–60 |
| A pair | The same over 21 or more steps | 83–94 | 193–241 | 71–86 |
| A pair | Native count | 31–37 | 105–136 | 52–82 |
| One Prometheus | Instant rate | 33–37 | 43–49 | 34–48 |
| One Prometheus | Native count | 19–20 | 21–25 | 24–25 |
| OTLP | Instant rate | 29–31 | 34–38 | 34–42 |
| OTLP | Native count | 4.5–6.4 | 6.9–8.9 | 5.1–7.4 |

Half of a pair's rate was `mergeReplicas`, after a wasted scan of digests. A replica's segments now have regular intervals, so their ends prove that the preferred server
has no gap, and other queries decode only the times of the second server. One series with a gap still makes an instant rate load all samples.

A native aggregate first runs without the scan of times, and fails only if it selects a point with a replica label. Requests that differ in filters or grouping share
that scan, as the ten of each run did; the first over new rows still pays for it. Rates without pairs, which now carry scopes, were not optimized.
