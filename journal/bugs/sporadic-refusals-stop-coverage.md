# One 429 every 40 s made a healthy tenant inconclusive

Status: fixed

Found by an independent model tester. From the third 429 of another service on, coverage was 7 minutes behind, and a
loss of throughput was named 5 minutes late.

**Cause.** All refusals less than 50 s apart formed one period, as if one batch had been retried throughout.

**Fix.** A refusal continues a period only if it can be a retry. A Collector's backoff starts at up to 7.5 s and grows
by half each time, so it is at most 7.5 s plus 1.5 times the time for which a batch has been retried. A later refusal,
with 7.5 s for the attempt and its report, starts a new period. A node now reports a refusal through its `Retry-After`,
which was not awaited if it exceeded 50 s.

Denser refusals are [another bug](frequent-refusals-delay-investigations.md).

**Cost.** A sender with a fixed backoff over about 25 s, whose batch is refused repeatedly while no other is, has only
the usual lateness bounds. A long `Retry-After` holds coverage for that long, up to 5 minutes.

**Test.** `TestOnlyPossibleRetriesExtendRefusals`, `TestRefusalIsReportedDuringItsRetryAfter`.
