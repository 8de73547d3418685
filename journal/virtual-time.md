# Clusters in virtual time

## Problem

CI took 29 minutes on 32 cores, and no shorter check existed. Many tests with processes waited for the product's timers: a restore point
needs 340 s to become too old. Two runs of CI on a stalled machine failed 20 to 40 such tests. `test/erasure` avoided the waits by replacing
constants in the source text, `test/fault` and `test/upgrade` patched it too, and each rename could break them.

## Design

`internal/simtest` calls `node.Run` for each node inside a `testing/synctest` bubble. `node.Platform` supplies the listeners, the dialer and
the log's directory, and `internal/memnet` is the network.

| Question | Choice | Rejected |
|---|---|---|
| How does a node get the network? | From its options | A global switch, as in the prototype: it cannot tell which node dials, so it has no partitions. |
| How does a goroutine crash? | It does not. The test waits until all are blocked, copies the node's files, and closes its sockets. The old node shuts down unheard, and the new one starts on the copy. | A replaceable file system under parts, rollups and indexes, which would have touched every package that was being rewritten. |
| What does a power loss lose? | Each unsynced sector of the log with probability 1/4, its unsynced names, and the volatile stamp. A sync takes 1 ms, so that there is something to lose. | `waltest.FileSystem`, which is in memory: the node inspects its real `raft` directory, and the erasure tests search it. |
| One process or many? | A child process for each test | Several bubbles in a process share pools and lazily built zstd coders, and a channel of another bubble is fatal. This was not tried. |

## What failed

- **The first run with faults stopped the clock.** The prototype had run 116 virtual minutes, so I expected the product to hold no mutex
  during a call. But the mover reads a part inside `sync.OnceValues`, and synctest does not count the second caller as blocked. A search found about 15
  more such places. The options:

  | Option | Cost |
  |---|---|
  | A channel in place of each such mutex | Each missed or new one is a rare hang of the gate. |
  | An overlay of the Go runtime | A second build of all dependencies |
  | **Marking the three mutex waits as idle in the runtime's table** | `go:linkname`, which the linker permits only with `-checklinkname=0`. `simtest.Run` therefore links the tests once more, in 8 to 15 s. |

  The table is private to the runtime. The code finds its entries by name, and fails if one is missing, but a new Go release can still need an edit.
  If a goroutine outside the bubble held a mutex, the clock could jump. No run has shown that.
- **`zstd.DecodeTo` crashed 4 of 18 erasure tests.** Its finalizer closes a channel from outside the bubble. `wire.Decompress` keeps one decoder.
- **A network namespace for each package** was the plan against stray senders. It needs root or user namespaces, and would not have prevented the
  observed failure, in which both clusters were of one package. Each cluster now gets a random address in 127.0.0.0/8. Clusters with TLS or with
  ports that the test chooses, and all clusters outside Linux, stay on 127.0.0.1.

## Measurements

Single runs on a shared machine at a load average of 75 to 180, so wall times are upper bounds.

| Test | Virtual time | Wall time |
|---|---|---|
| Erasure, 3 mostly idle nodes, one processor | up to 8 minutes | 1 to 22 s each |
| Random faults, 5 or 7 nodes, 30 batches and 50 reads a second | about 1 minute | 23 to 53 s each |
| Restores under 90 batches a second | 3 to 9 minutes | 52 to 181 s each |
| Expiry of logs | 3 minutes | 34 s, against 192 s with processes |

An idle cluster runs about 40 times as fast as real time, and the checked load only twice as fast, since its requests cost the same CPU time
on either clock. The gain for loaded tests is independence from the machine, not speed.

Neither `.ci/check` nor the parallel `.ci/run` was timed when this was written. Their targets are 5 and 20 minutes.

## What stays on real time

| Tests | Why |
|---|---|
| `test/fault` | Pauses, wrong clocks, failing system calls and the agent's process. It still patches the standard library for them. |
| `test/overload`, the slow node of `test/membership` | They measure memory and CPU time. |
| `test/upgrade`, `test/compat`, `test/ui`, `test/e2e`, SeaweedFS | Other binaries, a browser, or the commands' own processes |
| `test/tierrace`, except `TestLease` | Their reads must overlap rewrites, which reads that take no time would do less. |
| Most of `test/membership` | They pause processes, and check their exits. |
| `test/alerting` | Most also run against a real Alertmanager. |
| The rest of `test/{alerting,coldtier,ingest,redaction,security}`, and of `consensus` | No obstacle is known. They were not moved yet. |

`TestRollingUpgradeAndRollback` builds its later release with the tag `nextrelease`, which only raises the cluster version. Its invented command,
checkpoint format and query rule are gone with the patches. The roll from 0.6.0 and the catalog's tests cover real gates instead.
