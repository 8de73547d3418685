# Frequent refusals kept a whole tenant minutes behind

Status: fixed

Found by an independent model tester. With a 429 of one service every 25 s or less, that signal of the tenant was 6 to
11 minutes behind, default investigations were `inconclusive`, and no gap said why.

**Cause.** A refusal had no identity, so each could be the retry of the first batch of its period.

**Fix.** A node reads the first 4 KiB of a refused body, and reports their hash. The catalog's leader keeps the first and
the last refusal of each hash, whichever nodes it reaches, until its backoff must have ended. A period starts at the
oldest such batch. Equal hashes of different batches only lengthen it, and wherever a refusal can be untracked, the old
rule applies. A gap names the refusals.

With a 429 every 10 s for 4 minutes, a healthy service kept `no_anomaly`, and a loss of throughput was named 15 s later
than without refusals. Real Collectors under a rate limit added no record to a complete window in 354 snapshots.

**What remains.** One batch that is refused for minutes holds its whole tenant and signal. Its services are unknown
without decoding it, which is the work that the refusal avoids.

**Cost.** A refusal waits up to 1 s for its prefix. A sender that builds other bytes for each retry has 50 s from its last
refusal, and then the usual lateness bounds. Heartbeats and seals have a new field.

**Test.** `TestFrequentRefusalsOfOtherBatchesDelayCoverageOnlyBriefly`, `TestRefusalAgeIsThatOfTheOldestRetriedBatch`,
`TestRetryHasTheFingerprintOfItsFirstRefusal`, `TestRefusedBodyHasOneFingerprintOverHTTPAndGRPC`,
`TestGapNamesTheRefusalsOfAnIncompleteSignal`.

Those tests could not be run without the fix, whose fields they need. So 52 conditions of the refusal tracking were later broken one at a time.
22 made no test fail, among them the reports on the catalog's leader, the rules after an outage, and the exemption of a sender's own faults.
Each now fails one, such as `TestPeriodOfRefusals`, `TestSealHasTheAgeOfARefusedBatch`, `TestOnlyTheRefusalsThatTheStoreCausesAreReported` or
`TestBatchIsNotLateWhileTheStoreHasRefusedItsTenant`.

**Since 0.5.0.** Record ages no longer count, and refusals of under 1% of the batches hold no coverage; see [bounds instead of successors](../coverage-bounds.md).
