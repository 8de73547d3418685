# A pair of servers with the label `replica` counts twice

Status: limit

Known from the documents.

**Symptom.** Sums are doubled if two Prometheus servers differ only in `replica`, the label of Thanos's examples.

**Cause.** Remote write does not tell an external label from one of the target.

**No fix exists** without a setting. 0.7.0 has the tenant's `replica_label`. Two deployments of two real Prometheus servers wrote to one cluster:

| Deployment | Right `sum(connections)` |
|---|---|
| Both scrape one database, with `external_labels: {replica: a}` and `{replica: b}`. | 10 |
| Each scrapes another replica of a database, with the target labels `instance: orders` and `replica: a` or `b`. | 20 |

All fields of the stored records but their times and the scrapes' durations were equal, in all 12 series. That includes `up`, so two `up` series of one `instance` prove no pair, and each deployment has two senders.
Any rule that gives 10 for the first gives 10 for the second. A doubled sum is removed by `max without (replica)` or by renaming the label, whereas a merge would hide the failure of one replica.

**Cost.** None without the setting.

**Test.** `TestReplicasOfThanosCountOnce`, expected to fail.
