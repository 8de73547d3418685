# The fault suite

**Problem.** The promises must be checked from outside, on real processes, by something that can be shown to fail.

## What a read records

Recording every row, or even a count per batch, makes a 30-minute history quadratic. Each record instead carries a pseudorandom number, and
a read asks for count, sum and last batch per source. The checker compares those with prefix sums of the sends. A read is then one line, and a
duplicate cannot hide a loss. The price is that the kind of a violation is inferred: in mutation B below, whole extra batches were
reported under two names.

## Injecting faults without root

| Option | Verdict |
|---|---|
| Hooks in the product for the clock and the disk | They cover only the calls that use the hook, and the bugs are in the others. |
| `RLIMIT_FSIZE` and seccomp | No clock, the wrong errno for a full disk, and a filter cannot be removed. |
| `go build -overlay` of `time.Now`, `write`, `pwrite`, `fsync` and `fdatasync` | Chosen. It covers every call through the standard library, and costs one more full build. |

Partitions are proxies that stall bytes instead of dropping them, as TCP does. Blocking one direction of the bytes would only be a
symmetric cut, because the handshake needs both. A one-way cut therefore blocks the connections that one side dials.

## Runs

| Seeds | Change | Result |
|---|---|---|
| 0 to 31 | 24 kinds of fault | No violation |
| 100 to 107 | 5 compound faults only | No violation |
| 32 to 39 | Concurrent copies of a batch; investigations compared | No violation |
| 200 to 207 | Beside a fleet at scale 0.003 | No violation |
| 300 to 307 | | Seed 300 failed; see below |
| 300 to 331 | After that fix | No violation in 256 faults |

The first 32 seeds passed at once, which made us doubt the suite. So we broke the product:

| Mutation | Reported |
|---|---|
| A: rows above the cut are not masked | Changed read, duplicate, records beyond the coverage |
| B: a rewrite is visible to earlier epochs | The same three |
| C: superseded parts vanish from pinned epochs | Changed read, prefix hole |
| D: retries without a sequence are not looked up | Failed request |
| E: the scrubber is off | A referenced file stays corrupt |

## Failures

**A corrupt file was never repaired (seed 300).** The test was wrong. A neighbouring copy had been written 0.4 s before a kill of all nodes, so the file
was most likely an uncommitted output, which nothing reads and which stays for the 10 minutes of its reservation. The test now proves that instead of assuming it: it restarts the node
without each leftover file, and the node must miss none. Mutation E checks the new version, and a second model reviewed it.

**Failover from a silent machine took up to 2.9 s**, against 1.4 s for a killed process, though elections took the same 1.2 s. The rest was
RPC timeouts in series. Write outage after each of five deaths, in seconds:

| Version | Outages |
|---|---|
| First | Slowest acknowledgement 2.86; not yet measured from the death |
| After a timeout, calls wait only 250 ms for a new connection | 2.57, 1.88, 2.15, 1.79, 2.67 |
| Also, a timeout ends the waiting calls on the peer's other lanes | 1.75, 1.96, 1.72, 2.07, 2.03 |

We expected the first change to be enough. The history showed the slow batches ending 1.5 s after the election, which pointed to a first call to
the dead node on a lane that had been idle. Regression test: `TestSilentPeerTimesOutButSlowHandlerDoesNot`.

The failures of the Raft host are in [lost-and-old-disks.md](lost-and-old-disks.md) and [election-timeouts.md](election-timeouts.md).

## Not covered

A killed process keeps its unsynced writes, so power loss needs the in-process tests or real machines. The workload does not use gRPC, remote
write or the compatibility read APIs.
