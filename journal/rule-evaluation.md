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
`instance` do not exclude it, and it stopped between the start of the last true window and the first false evaluation. Once it holds, it does so
while it lags. The price: a pod that is removed without a fact holds an alert for coverage's horizon of an hour.

A wrong first guess: dependencies by metric name alone. With one group for each service, all 400 record the same names, so each waited for all
others on one node. A selector now excludes the producers whose inputs require another value of one of its labels.
