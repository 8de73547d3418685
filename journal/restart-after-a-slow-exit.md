# Restart after a slow exit

**Problem.** In a promise check under load, one machine was destroyed, and 15 s later another node was killed and restarted with its disk
and `/dev/shm` intact. The catalog and 4 shards waited for an operator. [Exit evidence](restart-without-timeouts.md) required a witness to
see the sockets close within 0.5 s of the last poll. The kernel first frees the memory, which takes 0.6 to 0.9 s for 3 to 5 GB. The tests
had used small processes. The timers could only discard evidence, so they were safe, but they decided availability.

| Option | Decision |
|---|---|
| Longer timers | Rejected. The exit time grows with memory, and a longer fence delays every returning node. |
| The stamp in `/dev/shm` alone | Rejected. Stop C, run a copy of B on another machine, commit on A and B, stop both, and start C and the original B. Its old file matches its old disk, and C never saw the copy. That is one old disk and two crashes. |
| **That stamp, and a peer that has kept running** | Chosen. It compares boot numbers and reads no clock. |

Each replica logs the boot in which it last completed its rejoin. It needs no report of an unreachable voter if that boot is no older than
the first intact boot of the stamp file, and no older than the first boot that some peer's current process has witnessed. A copy would have
contacted that peer, which would then reject the original. Exit evidence, relayed reports, fences and the 100 ms polls are deleted.

| Case, with one voter unreachable | Outcome |
|---|---|
| Any exit time, or a partition during the restart | Continues |
| A restart during an unfinished rejoin | Continues if the last finished one qualifies. After a rollback it does not, however often the node restarts. |
| A replica that was created in an intact boot | It still rejoins first: a rollback before that boot may have erased its predecessor with the same ID. |
| A removed replica | It behaves as in plain Raft, and learns of its removal from a report. |
| No stamp file: a reboot, or a failure to write it | Waits |
| A kill between a boot's first fsync and the replacement of the file | Waits |
| The first start on a directory of an earlier build | Waits, because no boot is logged |
| All processes restart together | Waits |

**What remains** ([since narrowed](remaining-limits.md#a-copied-directory)). The disk and the stamp file are both old (the copy above, or a VM reverted with its memory), A is down, and a running peer was
cut off from B for all of the forgotten time. B and that peer then see what they see after a slow exit, unless another witness reaches B first.
Exit evidence had the same gap, but only while B's original machine refused the peer's connections.

**Result.** Three processes on loopback. One is frozen for good; 15 s later another is frozen for 3 s, killed and restarted. Before, no write
succeeded in the next 30 s. Now writes resume 1.8 to 2.5 s after the start (6 restarts), and every acknowledged record is read back.
