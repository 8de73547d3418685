# A rule did not wait for the first metrics of a known instance

Status: fixed

**Found by** an independent model tester. 0.5.0 has it too.

**Symptom.** A service sent spans on time, and its first metrics 60 s late. A rule on its `job` was evaluated 3 s after its time, and recorded 6 to 8 samples of 0 instead of 10.

**Cause.** Coverage assumes that any instance can send logs, but has no entry for the metrics of a service that has sent none. The rule took that for covered.

**Fix.** A selector of one `job` whose service runs and has no metrics is covered up to the lateness bound, [like a query](first-signal-of-service-is-estimated.md). Assuming metrics of every instance was rejected: one
service without metrics would delay every rule without a `job`.

**Cost.** A group with such a selector runs 2 minutes late until the first metrics arrive. A selector without a `job` still does not wait for them, and its samples [stay low](incomplete-samples-stay-low.md).

**Test.** `TestRuleWaitsForTheFirstMetricsOfARunningService`, which failed without the fix.
