# Alerts without a replay

## Problem

A group waits for coverage, so after late data it evaluates minutes within a second. Alertmanager notifies only of what fires at a flush. 0.6.0 replayed the
transitions in an order that assumed the default `group_wait` and guessed the inhibitions. Five known issues remained, of which three lost pages. Every page also
waited for coverage, which is 66 s with stock senders.

## Options

| Option | Result |
|---|---|
| Replay, as in 0.6.0 | It cannot be right across groups, which see the same late data up to 10 s apart. |
| One constant delay for all groups | Rejected. Alertmanager would see Prometheus's sequence, but every page would come 30 to 140 s later. |
| Only the current state | It loses each episode that lies within a stall. |
| **The current state, and one further alert for the missed episodes** | Chosen. It can page twice, which is the cheaper error. |

**When is an episode missed?** Never having been posted is not enough: a catch-up posts a firing, and its resolution a second later, which no flush of an existing
notification group sees. So the delivery compares the time for which Alertmanager has had the labels with the episode's duration. The time of the first post is in
memory, and a successor takes `KnownAt` from the state.

**Short episodes paged twice.** With a sender that delivers every 30 s, the wait for coverage varies by that much, so a resolution often waited less than its firing, and the episode counted as missed.
Posting the resolution with an end in the future was the first idea. By our reading of Alertmanager's merge, two firing alerts keep the later end, so that would not have ended it. The resolution is now withheld until the episode is seen, if that is at most
25 s away, or up to a minute if the resolution has itself waited as long, and the firing was posted at least 5 s ago. No firing is later. A constant limit of a minute failed `TestEachEpisodePagesDespiteStallsAndFailovers`: it delayed timely resolutions after a stall. A longer hold was rejected, because an inhibitor that starts meanwhile would then cost the page. An episode that begins and ends within one delivery can still page twice.

**Which labels?** Routes can match any label, so the further alert keeps all. Inhibitions then match it too. Another `alertname` would escape some inhibitions, and
miss the routes that name alerts. It lasts 15 minutes: a longer time outlasts more inhibitors, but it then also inhibits current alerts for longer.
One case is left, `inhibition_outlasts_missed_alert`. Alertmanager's API tells whether an alert is inhibited, so renewing it meanwhile would close that. It is not built.

## Firing before coverage

`FindMonotonicity` already told which rules late records can only make true. While its group waits, such a rule is previewed at the later times.

| Option | Result |
|---|---|
| Commit the whole evaluation early | Rejected. Recorded samples would be incomplete, and absences would fire. |
| Keep early alerts in memory | Rejected. After a failover nothing would resolve an alert that is not confirmed, and its incident would stay open. |
| Store them among the rule's alerts | Rejected. `ALERTS` and `for` are of the covered time, and every branch of `advanceAlerts` would need a case. |
| **Store them as `EarlyRules`** | Chosen. The delivery already joins episodes of equal labels. |

In virtual time, with a sender without watermarks and an interval of 10 s, such a rule pages within 20 s of the first bad line. A rule that needs coverage takes over a minute.
`rate` and ratios are not monotonic, so the commonest rules on metrics still wait. The cost of the previews was not measured.
