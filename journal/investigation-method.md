# The investigation method

## Problem

The first cause must be one that an engineer can act on, in fleets with unknown names and instrumentation. Published methods lose most of their
accuracy on other data sets, and adding raw scores across signals lets the noisiest series win.

## Decisions

- **One test for every series**, whose strength is the lesser of z-score and effect size. A z-score alone flags daily variation at high traffic,
  and an effect size alone flags chance at low traffic.
- **Summaries screen, raw records decide the kind.** A summary with attribute values would have unbounded cardinality.
- **The raw slice starts at the onset**, not at the window's end. There a rolling release still has the old version as a control, and concurrent
  investigations choose the same slice.
- **No learned graph and no training.** The thresholds are constants, chosen before the first run; a few were relaxed on the tuning seeds.

## Runs on the recorded incidents

Top-1 and top-3 of the 36 answerable cases. Simple rules reach 28 and 32. Every run is listed. Rules were changed after reading these failures, so
the last figure is not a held-out one, although no rule names this data.

| Run | Change | Top-1 | Top-3 |
|---|---|---|---|
| 1 | First version. All 25 CPU and network faults, none of the 11 code faults. | 25 | 25 |
| 2 | A percentage is not a fraction; a gauge needs 3 samples; usage is no cause if the same resource has a utilization. Train Ticket only: 9 → 10 and 9 → 15 of 20. | | |
| 3 | Client metrics describe callees. Train Ticket only, printed for diagnosis and not scored. | | |
| 4 | Few spans limit a strength; lasting changes outrank brief ones; a vanished template is tested against its operation. | 32 | 33 |
| 5 | A gauge needs only the samples that the window has; a victim's anomaly must overlap its callee's; short stretches pay for the search. | 34 | 35 |
| 6 | The same over OTLP/HTTP on a 3-node cluster. | 34 | 35 |
| 7 | Lost spans are a gap; chance bound for partner templates. | 34 | 35 |
| 8 | Own faults behind inherited ones. | 34 | 35 |
| 9 | The same on a cluster. | 34 | 35 |

In run 1 a client tail-latency gauge or a CPU usage of a few millicores came first in most code faults. The two remaining misses are exceptions in
`ts-travel-service`. One window has at most 2 exception records, and in the other an unrelated slow call scores higher.

## Each rule's own gain

One rule removed at a time, between runs 7 and 8. Controls are 90 fault-free small fleets (`-suite controls -size small -seed 300`).

| Without | Top-1 | Top-3 | Controls with `no_anomaly` |
|---|---|---|---|
| Nothing | 34 | 35 | 89 |
| Client metrics describe callees | 28 | 33 | 89 |
| Utilization overrides usage | 29 | 35 | 89 |
| Partner of a vanished template | 30 | 34 | 89 |
| Joined traces | 31 | 33 | 89 |
| Persistence in the score | 31 | 35 | 89 |
| Limit for few spans | 33 | 35 | 88 |
| Penalty for short stretches | 34 | 35 | 87 |
| Three samples of a gauge | 34 | 35 | 89 |

The last rule gains nothing here once client metrics are excluded. It stays because any other tail gauge has the same outliers.

## Runs on generated incidents

| Run | Seeds | Top-1 | Top-3 | Controls |
|---|---|---|---|---|
| First version, standard fleets | 1–38 | 37/38 | 37/38 | |
| First version, small fleets | 1–190 | 175/190 | 177/190 | |
| After tuning, small fleets | 1–190, 300–449 | 179/190 | 179/190 | 148/150 |
| First measurement, standard (commit 5b0d362) | from 10,000 and 20,000 | 206/209 | 203/209 | 102/102 |
| First measurement, small | from 50,000 and 60,000 | 199/209 | 198/209 | 100/102 |
| Final, standard (commit 826989d) | from 110,000 and 120,000 | 208/209 | 208/209 | 102/102 |
| Final, small | from 150,000 and 160,000 | 199/209 | 198/209 | 100/102 |
| Final, small, on a 3-node cluster | from 170,000 and 180,000 | 36/38 | 35/38 | 20/21 |

With one signal 40 s behind, no run said `no_anomaly` or blamed a harmless release. The cause was first after the catch-up in 51 of 57 runs
while tuning, 108 of 114 in the first measurement, 113 of 114 in the final one, and 17 of 19 on small fleets on a cluster.

Seven of the ten final misses on small fleets are zones reported as a host. Those fleets mostly have one host of a service in each zone, so the data
cannot tell the two apart.

The first measurement showed two real defects, so its seeds became tuning seeds and the measurement was repeated on new ones. A service's own
errors were always taken for timeouts if a callee was slow, and summaries could not see its own latency beside a larger inherited one.

## Wrong guesses

Scoring 37 of 38 on the project's own generator said little. A second simulator (`internal/investigate/fleet_test.go`), with five kinds of
instrumentation, failed 22 of its cases at once:

- An attribute that holds the status code, under a name that no list has, separated the errors perfectly and was named as the cause. A value is now
  an outcome if it has almost no good records in the baseline.
- Without client spans, a crashed callee left only the caller's errors, and the caller was blamed.
- A dependency that failed for one country was reported whole, because only the caller's entry spans had the attribute.
- A service with only metrics had rollouts by the minute, so a release in the baseline's last minute was not new.

Other failures:

- With a baseline wider than the data, the explanation compared against an empty slice and called a release a service fault.
- A recording that has no current traces was reported as an outage of the front end. Absence now needs a second signal.
- Requiring 3 gauge samples lost a recording whose window has 2.
- In one-minute windows, two unrelated templates tracked each other by chance often enough for 3 false causes in 150 controls.
