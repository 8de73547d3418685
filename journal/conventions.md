# One package for the telemetry conventions

## Problem

Four packages had their own lists of attribute keys and severity names, all written against the simulator. Of 25 small inputs modelled on
reports from other projects' trackers, 5 gave the right answer. Two workers that each counted 1 a second summed to 3,280 a second, because
their resources differed only in `process.pid` and PromQL saw one series that reset at every other sample.

`internal/semconv` now holds the rules. It was checked against `docs/http/http-spans.md`, `docs/rpc/grpc.md`,
`docs/messaging/messaging-spans.md`, `docs/non-normative/k8s-attributes.md` and the metric model of OpenTelemetry's semantic conventions
(commit 82c861e). That check found a third spelling of the gRPC code, `rpc.status_code`.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is the namespace part of the service name? | No, a partition within it | `namespace/name`: parts are sorted and pruned by service, so every namespaced service would have lost its stored baseline and its users' filters |
| Where is the level in a log body read? | In the decoder, into `severity_number`. An extra field restores 0 on export. | From the template, which was the first plan: a template has only the message of a JSON or logfmt line. At query time: every count by level would read the bodies. |
| Whose are the series of kube-state-metrics and cAdvisor? | The workload's, if the job's name contains `kube`, `k8s` or `cadvisor` | For every job: PromQL could no longer prune parts by `job="…"` |
| How do workers get separate series? | `process.pid` is always a label | Only without `service.instance.id`: Kubernetes derives that ID from the container, so forked workers share it. Appended to `instance`: breaks `instance="host"`. |
| Jaeger dependencies from links, under sampling | A second read of up to 2,000 linked traces | Scaling by the square of the fraction: at a fraction of 1 in 1,000, both ends of a link are almost never in the sample |

The decoder's version is 2. Log entries of version 1 decode by the old rules, because a pinned snapshot must keep its rows.

Finding the level costs 98 ns a line on Train Ticket's Java logs and 282 ns on Online Boutique's JSON logs (both from the Nezha data set;
one run on a shared machine). It finds one in 5,907 of 5,907 and 6,206 of 6,339 lines. Records with a severity skip it.

## Words are a poor guide

The first rules were run over 1,854 real names from node_exporter, the Redis and PostgreSQL exporters, Prometheus and two SDKs. They called 28 kernel
counters restarts (`node_bcachefs_trans_restart_*`) and 34 failures, took `node_softnet_backlog_len` for consumer lag, and would have added
Go's idle heap to its used heap to make a memory limit. Host metrics are now classified only as resources or by a known name. One Redis
client sends running totals of waits as up-down counters, which looked like waiters that never left.
