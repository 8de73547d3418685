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

Results without an origin still reached the rollups. There, their delay made every investigation of a healthy fleet `inconclusive`: "unknown_service
has stopped sending telemetry" (6 of 6, against 0 of 6 without rules). They are now only counted, under a key that count queries alone decode. Then 10 of 10 were `no_anomaly`, also after the rules were deleted.

A wrong first guess: dependencies by metric name alone. With one group for each service, all 400 record the same names, so each waited for all
others on one node. A selector now excludes the producers whose inputs require another value of one of its labels.

## Against Prometheus

kube-prometheus's 239 rules ran for 18 minutes on 1,092 generated series, in a real Prometheus and in 3 nodes of which each was killed once. All 50,269
samples of 1,257 series (67 recorded metrics, 100 alert names) had equal times, and values within 1e-9. An earlier run differed, because Prometheus had
no results for 8 minutes in which the store had them all; the whole machine probably stalled. `test/alerting` repeats this with rules of its own.

## Cost

`go test ./test/alerting -run '^$' -bench Rules -benchtime 3x`: 4,000 rules a minute over 106,000 series of 400 services, on 5 nodes that share 8 cores of a
busy AMD EPYC. Each figure is one run's mean of 3 minutes, less the cores without rules.

| Version | Cores |
|---|---|
| First | 2.9, 3.2. A selector of one job listed and translated every host of each part. |
| Only the selected services' runs | 4.6. The scopes still aliased all resources, so the cache held more than it counted, and the collector took 59%. |
| With a copy of the scopes | 1.1, 1.3 |

A rule reads about 1,600 samples, so the arithmetic alone would need under 0.01 cores. Of the last profile, decoding the series index of each part for each
selector is still 22%, and the goroutines of the groups are 10%.
A rule with 100,000 series takes 0.4 s, and one with 10,000 alerts 1.5 s. A file of 20,000 rules loads in 0.4 s.
