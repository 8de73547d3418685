# Writes before a restore

**Problem.** A new cluster took writes from its first second, and after a disaster they come at once: Alertmanager fires, provisioning loads rules, and agents
reconnect. Each kind of state then failed in its own way ([the bug](bugs/write-before-restore-hides-restored-state.md)).

| Option | Verdict |
|---|---|
| Merge each kind | Incidents need new IDs, which people have already quoted. Two redaction keys split every masked series, whichever wins. A card that was stored before the rules arrived, and a resend that was stored before its identity, cannot be merged at all. |
| Stay unready until the restore | A load balancer or Kubernetes would then route no `admin restore` to it. |
| Let each node look into the bucket before a write | Nodes could disagree, and every restart would depend on the bucket. |
| **One flag in the catalog, set at the creation** | Chosen |

The flag is only ever cleared, so a node with an outdated catalog errs toward 503, and an upgraded cluster never has it. It is checked in three places: where a batch is routed,
which covers telemetry, changes, reports, incidents, rule state and the audit; where the catalog applies a rule file, a redaction rule or an erasure; and where redaction rules are read.

| Bucket at the creation | Result |
|---|---|
| Unused | `admin init` takes six requests and 0.2 s more, and the flag is never set. |
| Has another cluster's backup | Refusals until the restore has reached all shards, or `admin start-empty`. An interrupted restore is finished by the catalog's leader. |
| Listings lag | A backup also writes the fixed key `has-backups` and reads it back. If that or any cluster's marker exists, only current listings can clear the flag. Waiting for those at every creation would cost each new cluster 15 s on the simulator. |
| Down, or slower than 5 s | Refusals until it answers. This is the cost in availability; senders retry. |

That last row narrows the promise that ingest continues in any outage of the bucket, and no rule keeps both. While the bucket does not answer, a cluster that replaces a lost one and a first cluster have the same
state and requests. If they take writes, the former loses incidents and rules at its restore, or stores unmasked values. Only the operator knows which it is, and says so with `admin start-empty`, which needs no bucket.

A cluster can still take writes before a restore: after `start-empty`, if it got its bucket later, or if it combines two backups. Rows, changes, reports and the audit
combine. For the other kinds, the restore refuses if both sides have some for one tenant. It flushes first, and the catalog repeats the check, so only a first incident in the
milliseconds between that flush and the import escapes it.
