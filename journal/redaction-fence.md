# A redaction rule on leaders that lack the catalog

Writes need only a shard's majority, so a leader can be cut off from the catalog, or paused, while a rule is acknowledged.
[Testers](bugs/leader-without-catalog-ignores-redaction-rule.md) stored 11 of 11 batches unmasked that way.

| Option | Result |
|---|---|
| Ingest needs a read lease | Rejected without a build. Every outage of the catalog would stop all writes. |
| The acknowledgement waits for every node | Rejected without a build. One node that is down would block a rule. |
| The rule is an entry in each shard's log | Rejected without a build. It needs a snapshot field and a path through splits, and a deposed leader still writes to its own log before it learns of the entry. |
| The acknowledgement asks each current leader | Rejected without a build. A voter that lacks the catalog can be elected later. |
| Two majorities of each shard's voters: one saves the revision, and a leader without a lease asks the other | Chosen |

The revision is in a file, because a restarted node's catalog can be older than what it had confirmed. Counting only nodes that have had a lease
since their start needs no file, but would refuse writes after a restart during an outage of the catalog.

A leader reuses the answers for 250 ms, and each change of rules waits that long before it is acknowledged.

Costs: a leader with a lease reads one more atomic value for each batch. One without asks its voters up to four times a second. A change gets 503
after 10 s while a shard has no reachable majority, although it is stored. Before `finalize-upgrade`, only lease holders are awaited.

The first build saved the file with `fileutil.UpdateFile`, which locks the directory. A node holds that lock itself, so every change hung, and only a real process showed it.
The test now takes the lock too.
