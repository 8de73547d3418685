# Open: dense refusals beside old records count as a backlog

Status: fixed

Known as the remainder of [an earlier fix](dense-refusals-delay-investigations.md). If a tenant's signal is refused every 10 s or less while any of its
senders delivers old records, its coverage falls up to 5 minutes behind, and healthy services are `inconclusive`.

**Why a store cannot know.** Take a Collector whose queue has a backfill, and behind it the current errors of another service. The store sees batches with old
records, of which some are refused, and nothing of the errors. A Collector with the same backfill and no errors sends the same requests at the same times until
the backfill ends. Completing the window for the second completes it for the first, which was [a wrong answer](windows-collector-queue-behind-429.md).

**Rejected.** Ignoring records that are older than the refusals has the same flaw. Counting only the old records of the refused sender needs its identity, which
a stock Collector does not send; and under a tenant's rate limit the sender of the backfill is refused too. No code was tried.

**Test.** `TestRefusalsBesideABackfillHaveTheirOwnAges` is an expected failure.

**Since 0.5.0.** Record ages no longer count, and refusals of under 1% of the batches hold no coverage; see [bounds instead of successors](../coverage-bounds.md).
