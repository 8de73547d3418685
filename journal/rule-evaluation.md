# Rule evaluation

212 of 599 kube-prometheus panels need recorded series, and 0.4.0 had no rules. They must give Prometheus's results, also through a failover,
and late data must end no alert.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where rule files live | The catalog, compressed. Every node has them at once, and a backup lists them. | Records of an internal tenant: they expire, and after 14 days a restart would need the bucket to load any rule. |
| Who evaluates | The rendezvous owner among healthy nodes. Groups that read each other share an owner, so one waits for the other in memory. | A lease: the commit below already fences a former owner. |
| One result per time | A compare-and-swap of the whole evaluation into a numbered stream, and then its samples as an idempotent batch. It writes each result twice, so that tenant is kept for 3 days. | Samples first: a successor cannot know which series need staleness markers. |
| Alert state | 50 lines of our own, on Prometheus's `AlertingRule` for templates and checks | `rules.Manager`: `RestoreForState` shifts `for` by the downtime, restarts any under 10 minutes, and loses `keep_firing_for` and staleness. Its state is private. Feeding it a held alert's old sample would let a pending alert fire without evidence. |
| Later rules see earlier ones | An overlay in the PromQL reader | A commit and a new epoch for each rule: 0.5 s each, and no single epoch |
| Coverage of results | They have no origin. | A source with watermarks: results follow coverage by a minute or more, so each recorded service would be `lagging`, and rules would wait for themselves. |

## Which late origin holds an alert

Holding every alert of an incomplete evaluation is simple, but among 60,000 hosts some origin is always late, so nothing would resolve. An
origin holds an alert only if its service has series of the rule's inputs (followed through recording rules), the alert's own `job` and
`instance` do not exclude it, and it stopped between the start of the first true window and the first false evaluation. Once it holds, it does so
while it lags. The price: a pod that is removed without a fact holds an alert for coverage's horizon of an hour. Counting from the last true window was wrong: a
second host kept an aggregate true for a little longer, and it then resolved while the first was cut off.

Late data still resolved alerts in three cases, which `test/alerting/late_data_test.go` now covers:

| Cause | Chosen | Rejected |
|---|---|---|
| One timely series excluded its `instance`, which several origins can share. | Every series of that instance must be timely or have a staleness marker. | Adding `job` to the key: two servers can scrape `localhost:9100` under one job. |
| A backup has alerts, but no origins without watermarks, so coverage listed nothing. | The loss itself is a late origin: for 2 minutes, or an hour while the alert's services have no origin. Lagging origins then continue the hold. | An hour for all: an alert that ended during the outage would fire for that long. |
| Samples of incomplete evaluations stay low after the origin catches up. | An alert stores when it last depended on a late origin, and is held for its range over recorded series. | Evaluating again: a time has one result. Holding after any incomplete evaluation: some origin is always late. |

### The remaining cases

The last two choices above were timeouts that stood in for knowledge, and each had a case beyond its timeout. All three below resolved an alert in a test: the first after
2 minutes, and the second with its hour shortened to 8 s.

| Case | Chosen | Rejected |
|---|---|---|
| A sender reconnects over 2 minutes after a restore, and after another of its service. | The backup has the origins, so a restore is an outage like any other. They return as transfers without delivery times, for which coverage already had a rule from 0.2.0. | An hour for every alert: an ended one fires for that long, and a silent service is awaited for a day otherwise. Finding the senders in the rows: a scan for each alert, and lifecycle facts would end no wait. |
| A range of over an hour has recorded samples that lacked data. | Before such an alert resolves, the recording rules are evaluated again for those times, into an overlay that is not stored, and the alert is evaluated on that. If this fails or exceeds 500,000 samples, the alert is held while its range has those times. | No limit on the hold: one removed pod would keep an alert over `[3d]` firing for 3 days. Replacing the recorded metric by a subquery: it reads the whole range, at other times. |
| The alert's `job` or `instance` is that of a timely sender, but a recording rule has set it, or the other side of a join has. | For each selector, the syntax tree tells which of these labels reach the result unchanged, through all rules. Only those narrow the wait. | The pattern for `label_replace` in the alert's own text, extended to recording rules: it misses `and on ()`, which resolved first in the test. |

A restore had once resolved the alerts of a sender with watermarks that had stalled before the backup. The test above repeated it, and the first guess was wrong: rules did run
before the shards had the streams, which record logs now refuse, but the alert resolved 2 minutes later. Coverage identified a stream by its first log index, which all restored
streams share. So it saw one signal of each source, and could call a window complete while another had stalled. It also took one new watermark of a shard's restored streams in each epoch.

Results without an origin still reached the rollups. There, their delay made every investigation of a healthy fleet `inconclusive`: "unknown_service
has stopped sending telemetry" (6 of 6, against 0 of 6 without rules). They are now only counted, under a key that count queries alone decode. Then 10 of 10 were `no_anomaly`, also after the rules were deleted.

A wrong first guess: dependencies by metric name alone. With one group for each service, all 400 record the same names, so each waited for all
others on one node. A selector now excludes the producers whose inputs require another value of one of its labels.

## Templates

`text/template` has no limits and cannot be interrupted. `{{ range 60 }}{{ $x = print $x $x }}{{ end }}` took all memory, past the check for loops over a number.

| Option | Verdict |
|---|---|
| Refuse more patterns | Recursion, nested loops over labels and `printf` widths remain. |
| A goroutine with a timeout, or a writer with a limit | The goroutine runs on, and variables grow without output. |
| A process for each evaluation | Exact, but `query` needs a protocol. |
| **Rewrite the syntax tree, so that each text, argument and result is charged to a budget** | Chosen. Only `printf` and the two regular expression functions can exceed their arguments by more than a constant, so they are charged in advance. Prometheus's `AlertingRule` accepts no functions, so 40 lines replace it. |

A template with five actions takes 0.15 ms, against 0.10 to 0.19 ms before, on a busy machine. A limit fails the rule, which keeps its alerts. As the text of a label, the failure would resolve one alert and fire another.

## Against Prometheus

kube-prometheus's 239 rules ran for 18 minutes on 1,092 generated series, in a real Prometheus and in 3 nodes of which each was killed once. All 50,269
samples of 1,257 series (67 recorded metrics, 100 alert names) had equal times, and values within 1e-9. An earlier run differed, because Prometheus had
no results for 8 minutes in which the store had them all; the whole machine probably stalled. `test/alerting` repeats this with rules of its own.

After the changes above, the same rules ran for 7 minutes on 768 series generated from their selectors, with each node down for 50 s, against Prometheus's
rule manager, engine and storage as libraries. All 7,139 samples of 716 series (65 recorded metrics, 92 alert names) were equal. A first run had `max_wait: 0s`, and some alerts ended
one or two evaluations late, probably because the epoch then precedes the evaluation time, so that the data counts as late.

## Cost

`go test ./test/alerting -run '^$' -bench Rules -benchtime 3x`: 4,000 rules a minute over 106,000 series of 400 services, on 5 nodes that share 8 cores of a
busy AMD EPYC. Each figure is one run's mean of 3 minutes, less the cores without rules.

| Version | Cores |
|---|---|
| First | 2.9, 3.2. A selector of one job listed and translated every host of each part. |
| Only the selected services' runs | 4.6. The scopes still aliased all resources, so the cache held more than it counted, and the collector took 59%. |
| With a copy of the scopes | 1.1, 1.3 |
| With the limits of templates and the corrections, at load averages of 120 to 200 | 1.4, and 1.2 in a run that reached only 3,624 rules a minute. The cost still rose in each minute, to 1.5. |

A rule reads about 1,600 samples, so the arithmetic alone would need under 0.01 cores. Of the last profile, decoding the series index of each part for each
selector is still 22%, and the goroutines of the groups are 10%.
A rule with 100,000 series takes 0.4 s, and one with 10,000 alerts 1.5 s. A file of 20,000 rules loads in 0.4 s.
