# Restart without timeouts

**Problem.** A restarted replica waited 30 s for a silent voter and then counted it as the one tolerated fault. Stop voter C, commit 20
batches on A and B, kill both, start B from an older image, start C, and keep A down for 75 s: B and C elected a leader without the
batches. When A returned, its acknowledgement of an index that the leader lacked made Raft panic with `need non-empty snapshot`.
Silence does not tell a crash from a lost disk, so no timeout is right.

## What may replace the missing voter's answer

| Option | Decision |
|---|---|
| Nothing: wait for the voter or an operator | Safe, but on three nodes with one dead, every later restart needs an operator. |
| Any running node whose last stamp is on the disk | Rejected. Stamps lag. If A and B die together and B's last write is damaged, the witness has an older stamp and would approve at once, where the timeout had at least waited. |
| Send the stamp to a third node before each acknowledgement | Exact, but adds a message, and strictly a round trip, to every fsync. Not built. |
| A fence that every witness must release | Exact also through power loss, but A cannot return while a witness is cut off. Not built. |
| **Evidence from a witness that saw the process end** | Chosen. |

The evidence has two forms, and neither depends on how fresh a stamp is. An answer that A gave after B's process ended is as good as
one given now, so the witness relays it. And if B had promised to drop A's messages until after its end, the stamp that came with the
promise covers all that the two did together. The timers in this can only discard evidence. It assumes that a closed connection means
an ended process. A firewall that resets connections breaks that, so B also saves which witnesses it no longer hears, and ignores those;
an image from the first 3.5 s of such a partition escapes this. So A's answer counts only if A sees the exit too, and any later answer
of an A that reaches B discards the evidence.

What remains needs the witness to be cut off from both: from B by resets without a gap until B restarts, and from A before A and B
reach each other again. B must then return with an image from those 3.5 s, while A is down. B and the witness then see exactly what they
see when A is lost and B restarts, which must need no operator. Only the fence that every witness must release tells the two apart.

A power loss closes no connection, so a reboot while another voter is gone needs `admin declare-lost`. So does the loss of a machine
within about 3 s before, or 1 s after, the end of another voter's process.

## What the timeout had been hiding

- A replacement replica on a node that had ever restarted also waited for the dead voter, so one lost machine would have needed an
  operator. The rule is now stated on quorums: wait only while this replica and the voters without an answer could form one. A learner
  beside two of three voters does not wait.
- The vote restriction expired after 30 s to break a deadlock with a promoted replica that does not know of its promotion. The quorum
  form of the rule has no such deadlock, because one voter's longer log among four cannot have been committed.
- "Another node answers at the address" counted as a lost disk, which is wrong when addresses are swapped. It now takes another node ID
  under the same name, announced through the seeds because the catalog may be the group that waits.

`declare-lost` first was to be a flag that the node's return clears. It retires the node instead: after a wrong declaration the two
histories can differ at committed indexes. A follower that sees such a conflict exits and keeps its disk.

## Results

| Case, on loopback | Result |
|---|---|
| The sequence above with an old disk on 3 and on 5 nodes, an empty disk, a corrupt log | 20 of 20 batches, no panic |
| 3 nodes, one dead; the others restarted in turn, 4 times | Writes resume 0.6 to 0.9 s after each start |
| 3 nodes; one killed while another is stopped | 0.6 s after the start |
| 3 nodes, one dead; the others killed together | `admin status` names the node; `declare-lost` takes 0.2 s |

Each node polls each other once a second. A node that was silent for over 2.5 s rejoins up to 0.5 s later.

## Full disks

With every log unwritable, heartbeats still flowed, so leaders stayed, a write never got an answer, and reads used a frozen epoch.
Failing only the waiter would be wrong: the shard would forget a batch that can still commit. The leader now ends its term. In the
test, the write gets 503 after 3.5 s, `/ready` gets 503, and so do reads once the [read lease](read-leases.md) has ended.

## Closing the remaining window

The fence that every witness must release trades one operator step for another: if A is down, the witness is lost and A returns, B may not talk to A.
No protocol on disks and messages avoids that, because B and the witness cannot tell the two histories apart. But the evidence already requires that
B's kernel kept running, and its memory is in no disk image. B now stores its stamp in a mapped file in `/dev/shm` before each acknowledgement, and
asks for evidence only about boots since which its disk has lost nothing. That replaced the list of silent witnesses and the voter's confirmation.

The file alone would also spare the operator when all processes die at once. It is not enough: a node can be copied to another machine, run there, and
be started again from the original. The witness notices that, unless it is cut off from the copy and from A throughout.

| Measure | Before | After |
|---|---|---|
| Batches left of 20, with three processes in network namespaces and nftables resets | 0 | 20; reads get 503 until A returns |
| Writes resume after a restart, with one of three nodes dead | 0.6 to 0.9 s | 0.5 to 1.0 s |
| `BenchmarkVolatileStamp`, per durable write | | 2.9 to 3.6 ns |
| `BenchmarkReplication -rate 20000 -entry-bytes 1024`, alternating: p50 in ms | 1.47 / 1.54 / 1.46 | 1.50 / 1.47 / 1.42 |
| The same: p99 in ms | 6.6 / 8.0 / 7.7 | 7.8 / 7.7 / 8.0 |
