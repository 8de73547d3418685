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

## Cost on separate machines

Nine virtual machines with 4 vCPUs and a disk each had 36 shards and 3/8 of the full load, again 204,000 records a second per node. Runs of 80 s alternated
on empty clusters, and CPU and traffic are of seconds 30 to 80. Machine CPU includes the network tunnels, but not the time withheld by the hypervisor.

| | Three voters | Five |
|---|---|---|
| Cores of the node processes | 10.8 / 10.6 / 10.9 | 12.7 / 12.6 / 12.4 |
| Cores of the machines | 14.5 / 14.3 / 14.5 | 17.8 / 17.9 / 17.6 |
| Raft traffic; log writes, MB/s | 176; 264 | 350; 438 |
| Acknowledgement p50, ms | 29 to 33 | 31 to 33 |
| Acknowledgement p99 of the worst 10 s, ms | 6,080 / 122 / 7,680 | 17,664 / 146 / 8,448 |
| Most vCPUs withheld from one machine in 10 s | 1.9 / 1.8 / 2.2 | 2.1 / 1.4 / 2.3 |

Five voters cost **18% more CPU** in the process and 23% on the machine. One machine had shown 5%, because loopback is nearly free. The p99 of 2.3 s
was the shared disk: in the quiet pair, the whole runs had 74 and 100 ms. In the other four, one machine lost about half of its CPU time for 30 s or more, and
[a second tenant shrank its windows](faults-at-full-load.md). The five runs that finished in their time stored exactly the acknowledged records.

**Decision.** Five stays the default, because the loss of two machines should need no operator. Three would not have rescued
[a zone outage on 24 four-core machines](faults-at-full-load.md) either, since a group of five has only three or four running voters then.
`cluster.shard_voters: 3` is for clusters whose network, disks or processors bind.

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
Leaders are now also balanced between the moves, but only by single steps that correct a difference of three. A return then costs 35
elections with three voters and 34 with five, and the returned nodes lead at once. With chains of steps it cost 76.
