# The full-size runs of 0.7.0

Each run has a question that five nodes on one machine cannot answer, because there every step asks few nodes, and no machine is slower than the others.
[Where the time goes](where-the-time-goes.md) has the table of the latest.

## Run 1

**Question.** With own windows projected, no limit in front of them, and partials delivered before the cut: what is the p99 on 24 machines, which step
is last, and how long does a tick take? Do header-only followers save the bytes that they save on one machine? Does the load signal stay off on healthy machines?

**Result** (ea41566a, seed 211; the machines withheld about 5% of the CPU time, two of them 30%; no generator was late; 4.1 billion records, exact counts).
The senders started 85 s behind, by mistake. The cluster then took 8.0 million records a second and caught up in 160 s, with 23 elections.

- The p99 of 200 own windows was 2.5 to 2.9 s in the first 90 s after the onset, and 0.95 to 1.4 s later. Default windows took 1.0 to 2.5 s, 2,000 users 2.4 to 3.0 s,
  and 200 unrelated named symptoms 12 to 15 s. A fifth of the cores was idle during a round: requests waited, for evidence from other nodes (1 to 2.2 s) and for CPU slots there.
- **Wrong answers:** in 7 of 18 rounds, all 40 fleet-wide answers missed a bad host whose episode flapped between ticks at the fleet's threshold. 160 services on one machine had not shown that.
- A tick took 1.2 to 7.7 s, and every tick timed out during the catch-up.
- Consensus sent 514 MB/s (0.6.0: 940). The load signal was on during the catch-up, and for 0 to 5 s per node in the ten minutes after it.

## Run 2

**Question.** Do the repairs of run 1 hold: no missed cause, evidence without a queue, cheaper ticks? And what do 200 users and the senders see when a zone is cut off
for 3 minutes, when one node has half of its processors, and when all nodes restart? One machine cannot lose a third of its cores and keep the rest saturated.

## Run 3

**Question.** What does 0.6.0 take on the machines of run 2, for ingest and for a round? Ratios between runs on other machines say little, because the host
withholds 5 to 15% of the CPU time. Then, on the same machines: do ticks that are not cancelled end the refusals without a zone?
