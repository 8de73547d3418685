# Reaching the current catalog leader

## Sync

`Sync` asked the leader for its applied index. A leader that is cut off believes in itself until its next quorum check, so it could
return an index below a committed command. `TestSyncNeedsAQuorum` fails on that version.

| Option | Verdict |
|---|---|
| Raft's ReadIndex | No log entry, but a new path through the group host, for a call that is rare. Not built. |
| A leader lease | Depends on clock rates, and a paused process breaks it. Not built. |
| **Commit an empty command; concurrent calls share one** | Chosen. It costs one catalog commit, and the command format is unchanged. |

## All addresses changed

The catalog records each node's address, and Raft falls back to the last known one. After a restart on new addresses, the catalog's replicas
could not find each other, so no leader was elected that could record the new addresses. `TestClusterRestartsWithAllAddressesChanged` was
still waiting for readiness after 100 s.

A node that is not registered, or has had no answer from the change feed for 3 s, now sends its address to its seeds twice a second and
receives the addresses that they have heard. Asking only the seeds for their own addresses is not enough, because the catalog's replicas need
not be seeds. An announcement overrides the catalog and expires after 5 s. A wrong one cannot misdirect a request, because the handshake
checks the node ID. The test also gives the nodes each other's addresses.
