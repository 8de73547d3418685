# Five voters

**Problem.** With three voters, 9 of the 36 pairs of nine machines shared a group, and their loss ended it. A reboot beside a down node
needed an operator.

## Cost

Six nodes with `GOMAXPROCS=4` and 24 shards ran on one 32-core AMD EPYC with one disk, under `loadgen --scale 0.25`: 204,000 records a
second per node. Runs alternated, and CPU and traffic are of seconds 30 to 75. Five voters include the third copy of each flush. The builds
differ only by the `admin recover` command. Every run stored exactly the acknowledged records.

| | Three voters | Five |
|---|---|---|
| Seconds that the virtual CPUs waited for their host | 1,176 / 115 / 1 | 735 / 44 / 1 |
| Cores of all nodes | 9.43 / 7.60 / **6.79** | 8.48 / 7.65 / **7.13** |
| Loopback MB/s, with the senders' | 186 / 274 / 275 | 395 / 418 / 418 |
| Acknowledgement p50, ms | 196 / 25 / 22 | 49 / 34 / 23 |
| Acknowledgement p99, ms | 4,864 / 1,920 / **56** | 6,912 / 4,288 / **2,304** |

Only the third pair had a quiet host. There, five voters cost 5% more CPU; the estimate was 10 to 15%, and a trial at 1/100 load without
deferred appends had cost 25 to 31%. The p99 was worse with five in every pair. The likely cause is the one disk, which took 270 MB/s of log
instead of 160, but that is unconfirmed: it needs a run with a disk per node.

**Decision.** Five is the default, because a loss that needs two machines is worse than 5% of CPU. `cluster.shard_voters: 3` is for
clusters whose network or disks bind.

## What changing only the count would have missed

- **A quorum can complete late.** A leader has the acknowledgement of X, X returns with an old disk and collects three reports, and only then
  does a reporter receive the entry. With three voters, the leader itself must report. A replica that rejoins without some voter therefore
  moves the reporters to a much higher term first, which costs one election.
- **A lost voter is no empty voter.** An entry on a lost, an old and an unreachable disk was dropped. Lost disks now count toward the
  quorum that a replica may have forgotten.
- **Five can be worse than three.** With 3, 1 and 1 nodes in the zones, one zone would have the majority.
- **Shrinking to three brought the wait back.** A random history drained one of five nodes, restarted all and isolated one. Groups now keep
  four voters until the fifth node is removed.

## A failed zone

A group keeps one voter in a failed zone, so only those with two there move one. With 24 nodes and 96 shards, the placement's simulation
makes 64 moves each way; replacing every voter would take 160. Balancing leaders between the moves cost 113 elections with three voters, and
at most 64 once they move last.
