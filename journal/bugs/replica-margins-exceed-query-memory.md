# The margins of redundant servers made large instant queries fail

Status: fixed

**Found by** an independent model tester. It is a regression of the fix for `redundant_servers_wrong_answers`.

**Symptom.** An instant query of 60,000 series from two replicas, at a past time, gets 422 on nodes of 1 GiB. 0.5.0 answers within 1 s. Smaller ones took 2 to 13 times as long, in one run each on a busy machine.

**Cause.** `scanWithMargins` reads 12 more minutes of every selected series as soon as one has a replica label.

**Fix.** A refusal is decided with compaction, where the margins tripled the chunks. There, a series that needs them is now scanned again with them, in passes, as one chunk for each replica.
If its preferred replica has no gap, only that one's samples in the range are kept. Skipping the margins of a series that is regular in the range was rejected: another replica's sample at a bound
counts or not by the samples beyond it, so an instant query would differ from the step of a range.

**Cost.** The time for the margins stays, and a query that needs compaction scans its range once more. Series with a failover within 6 minutes of the range keep the samples of their margins.
In one run each on a busy machine, instant queries of 60,000 series on nodes of 1 GiB took 9 to 16 s, against 15 to 21 s before this fix and 2 to 4 s with 0.5.0. That data got no 422 before the fix either, so only the test shows the refusal.

A later run on the same kind of data took 9 to 16 s against 0.6 to 3 s, with equal responses. The margins exceed the request's memory, so it is repeated with compaction: `sum(m)` scanned 2.9 times the rows of 0.5.0, and a sum of rates
7.6 times. Of the coordinator's CPU for `sum(m)`, 78% is compaction, three quarters of that with the margins. The compacted sizes decide on a refusal, so no scan or encoding can be skipped with provably equal results.
The sort of the samples, 14%, was the only other candidate, and was left. Keeping only the times of the margins in the first try could avoid compaction, but needs its own proof that refusals do not depend on the layout.

**Test.** `TestRegularReplicasFitTheMemoryOfTheirRange`, seen failing. It replaces an expected failure that demanded a single scan. `TestInstantQueryEqualsTheStepOfAnyRangeQuery` now also compares each result with that of compaction.
