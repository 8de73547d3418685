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

**Result** (5dbeef50, seed 307; the hosts withheld 15%, and 25 to 58% from five nodes). Two mistakes limit it. One generator was up to 38 s late and was not replaced, which alone
makes answers `inconclusive`. And the eight simulators' disks of 24 GB were full after 23 minutes, so **the run has no count**, and the node with half of its processors was not tried.

- [The rounds](standing-analysis.md#measurements) took 0.7 to 1.8 s with warm caches. The flapping cause was gone, but a skipped tick made 45 answers of `first` wrong.
- [Without a zone](zone-outage-at-full-size.md), senders stayed within 32 s, but up to 74% of the investigations were refused.
- After a restart of all nodes, ingest reached 8.0 million records a second within 50 s. About 70% of the investigations were refused for the 2.5 minutes until the disks were full, because no tick finished.

## Run 3

**Question.** What does 0.6.0 take on the machines of run 2, for ingest and for a round? Ratios between runs on other machines say little, because the host
withholds 5 to 15% of the CPU time. Then, on the same machines: do ticks that are not cancelled end the refusals without a zone?

**Result** (99f8e261 after ce2f2be7, seed 401). No generator was late, and the 5.7 billion records of the new build were counted exactly. Those of 0.6.0 were not counted.
The p99 of `first` was 2.6 s, with 82 wrong answers (0.6.0: 16 s and 60). `own` took 1.0 to 1.4 s (over 12), `default` 0.33 to 1.3 s (5.7 and 9.6), and `cold` 2.0 to 2.4 s.
The steps are in `where-the-time-goes.md` at 664b933c.

| Ingest for 100 s, from 4.5 minutes after the start | 0.6.0 | 99f8e261, with its ticks | Ratio | Required |
|---|---|---|---|---|
| Busy cores of the machines | 56.4 | 52.7 | **0.93** | 0.80 |
| Cores of the processes | 38.5 | 39.0 | 1.01 | |
| Cores that the hosts withheld | 7.8 | 10.8 | | |
| Payloads between nodes, MB/s | 1,522 | 915 | 0.60 | 0.60 |
| All bytes that the nodes received, MB/s | 1,968 | 1,147 | 0.58 | |
| Written to disks, MB/s | 1,927 | 1,282 | 0.67 | 0.70 |
| Acknowledgement p99, median of the periods of 10 s, ms | 236 | 155 | 0.66 | 1.2 |

**A zone was then cut off for 3 minutes, beside 200 users.** The refusals are fewer than in run 2, and end while the zone is still away, but the target is missed.

| Period | Senders' largest lag | Requests | Refused | Lagging | Wrong | p99 of each 30 s |
|---|---|---|---|---|---|---|
| The minute before | 0.4 s | 1,159 | 0 | 0 | 0 | 1.1 s, and 2.9 s with those that the cut interrupted |
| 2 minutes without the zone | 44 s | 2,406 | 600, up to 39% in 30 s | 326 | 0 | None: over 1% were refused |
| The third minute | 39 s, and 1 to 3 s at its end | 1,202 | 0 | 117 | 0 | 5.3 and 1.5 s |
| 90 s from the return | 39 s | 1,780 | 1 | 282 | 1 | 28, 23 and 12 s |
| The next 3 minutes | 3 s | 3,617 | 0 | 0 | 0 | 1.8 to 3.9 s |

Ticks finished without the zone, but took 12 to 20 s. The return still puts senders 39 s behind, so the reads of the log's catch-up were not its only cause.
The restart of all nodes was not repeated.

## Run 4

**Question.** What do the nodes do in the 90 s after a zone returns? Five nodes on one machine do not show that delay. And what do wide faults cost with 4,000 services, for which no figure exists?
Two systems of the size of run 3 run side by side, one for each question.

**Result** (aab704bd, seeds 503 and 509). The hosts withheld 6% of the CPU time. The 4.4 billion records of the first system were counted exactly; those of the second were not counted.
Both show one loop, which run 3 had mostly escaped: a late record makes every request a search, the searches take 12 to 15 CPU slots from ticks and ingest, and the next record is later.

| With 200 users; the zone was cut off 65 s after the onset of twelve incidents | Senders' largest lag | Refused or failed, in periods of 20 s | Ticks |
|---|---|---|---|
| 3 minutes without a zone | 87 s | 51 to 78% | 45 to 58 s |
| 2 minutes from its return | 90 s | 56%, falling to 10% | |
| 2.5 minutes from a crash of all nodes, which began with a lag of 41 s | 81 s | 92 to 100% | |

| Wide faults, 200 mixed requests | p99, s | Right | Lagging | Wrong | Refused | Projections, % |
|---|---|---|---|---|---|---|
| Before any | 4.4 | 197 | 3 | 0 | 0 | 20 |
| `shared_database`, 15 s after the onset | 19 | 125 | 37 | 38 | 0 | 21 |
| 30 s | None | 170 | 0 | 26 | 4 | 19 |
| 100 s | 19 | 116 | 0 | 84 | 0 | 47 |
| `dns`, 15 s | 17 | 110 | 24 | 66 | 0 | |
| 30 s | None | 59 | 0 | 83 | 58 | |
| 100 s | None | 79 | 0 | 72 | 49 | |

Ticks took 10 to 55 s and 3 to 6 cores during those faults. No fleet-wide answer was right during either: the record blamed a resolver for the database's fault. The first right scoped answers came after 37 and 89 s.
In the deep call graph even a healthy fleet is slow, because scopes have up to 250 services, and each healthy scope is a search.

**Huge pages remain undecided.** `MADV_COLLAPSE` on half of the nodes converted only 12 to 30% of the heap on 11 of those 12, because the memory was fragmented. Their CPU time then fell no more clearly than that of the others.

## Run 5

**Question.** Do cheaper ticks, projections of healthy scopes and named symptoms, forwarding, and the rule for late records meet the required p99? And do they end the loop of run 4, with a slow node,
without a zone, after a restart, and in wide faults?

**Result** (0486c840, seeds 601 and 607). The 6.2 and 4.3 billion records of both systems were counted exactly.

| 200 requests | p99 of each round, s | Wrong |
|---|---|---|
| `first` | 2.5 | 57 |
| `own` | 1.2, 1.0, 1.2 | 50, 46, 44 |
| `default` | 0.81, 0.74, 0.71 | 41, 42, 45 |
| `cold` | 1.6, 1.5, 1.6 | 40 each |
| `cold`, with the baseline older than the warm tier | 2.0, 1.3, 1.3 | 0 |
| `mixed` | 0.89, 1.2, 1.2 | 30, 31, 31 |
| `symptoms` | 4.1, 6.4, 4.2 | 0 |
| 2,000 users, two periods | 0.60, 0.44 | 1,437 of 7,995 |

**Every fleet-wide answer of the first 4 minutes lacked one of the twelve incidents,** a merchant whose requests took 68 ms instead of 15. For over a minute the record also lacked two slow canaries.
Scoped searches found all three, and those searches were 19 of the last 20 requests of a warm round. So a record that misses a weak fault costs both accuracy and the p99.

| With 200 users | Senders' largest lag | Refused or failed | p99 of each 20 s |
|---|---|---|---|
| Healthy | 1 s | 0 | 0.4 to 0.8 s |
| Four busy loops at a higher priority on one node, for 50 s | 1 s | 0 | 0.5 to 0.8 s |
| The first 100 s without a zone | 39 s | 14 of 1,994 | 16 s or more |
| The next 80 s | 2 s, after 13 at their start | 0 | 0.5 to 3.2 s |
| 100 s from its return | 2 s | 0 | 1.4 to 3.1 s |
| A crash of all nodes | 53 s, and under 1 s after 115 s | 770 of 2,065 in the first 100 s | 2.8 s after 140 s |

| Wide faults, 200 mixed requests | p99, s | Right | First right answer: scoped, fleet-wide |
|---|---|---|---|
| Before any | 2.8 | 200 | |
| `shared_database`, after 15, 30, 60 and 100 s | 4.6, 2.6, 2.3, 5.8 | 200, 198, 200, 200 | 8 s, 15 s |
| 2 minutes after its end | 13 | 190 | |
| `dns`, after 15, 60 and 100 s | 32, 12, 2.7 | 78, 197, 195 | 17 s, 39 s |

None was refused. Ticks took 4 to 8 s and 5 cores during the database's fault, and 11 to 22 s and 7 cores during that of DNS.

## Run 6

**Question.** With weak faults adopted from requests and broken down by attribute, are fleet-wide answers right, and the warm rounds under 1 s? Do the first 100 s without a zone improve, if investigations get their share
of the processors? And what do 2 s fsyncs, and wide faults of a zone and of authentication, cost? None of those three has run at this size.

**Result** (4d9f2c44, seeds 701 and 709). The 5.9 and 5.7 billion records of both systems were counted exactly. **The hosts withheld only 2% of the CPU time, against 9 and 11% in run 5, so the two runs do not separate the
build from the machines.** [Where the time goes](where-the-time-goes.md) has the rounds. Before the incidents, 100 s of ingest and ticks kept 50 of the machines' cores busy, and 35 in the processes; 0.6.0 did not run beside it.

| With 200 users | Senders' largest lag | Requests | Refused or failed | Lagging | Wrong | p99 of each 20 s |
|---|---|---|---|---|---|---|
| Healthy | 0.2 s | 418 | 0 | 0 | 0 | 0.21 s |
| One disk at 10 operations a second for 50 s, and the 30 s after it | 11 s | 1,651 | 0 | 2 | 1 | 0.80, 0.33, 0.58, 0.40 s |
| 3 minutes without a zone | 18 s | 3,562 | 5, all at the cut | 16 | 2 | None at the cut, then 0.6 to 2.5 s |
| A minute from its return | 3 s | 1,207 | 0 | 0 | 2 | 1.8, 1.2, 0.79 s |
| 100 s around a crash of all nodes | 39 s, and under 1 s after 76 s | 1,974 | 430 | 189 | 0 | None, or 15 s |
| The next minute | 0.3 s | 1,207 | 0 | 0 | 0 | 1.6, 0.70, 0.30 s |

The lags are those of one generator. The throttled disk's node lost its leaderships by elections within 10 s. Its fsyncs were not timed, so this is not exactly the case of 2 s.

| Wide faults, 200 mixed requests | p99 25 s before, and after 15, 30, 60 and 100 s | Right | First right answer: scoped, fleet-wide |
|---|---|---|---|
| `dns` | 0.53; 8.0, 4.3, 1.1, 1.0 | 200; 198, 200, 200, 200 | 11 s, 9 s |
| `authentication` | 3.3; 8.0, 4.9, 4.5, 0.79 | 196; 199, 200, 198, 199 | 4 s, 8 s |
| `zone_network` | 4.1; 23, skipped, 3.7, 8.1 | 197; 190, skipped, 195, 197 | 14 s, 9 s |

None was refused. Many of the wrong answers were about an earlier incident, and omitted the release that had accompanied a wide fault. The round after 30 s was skipped because the one before it had not ended.
