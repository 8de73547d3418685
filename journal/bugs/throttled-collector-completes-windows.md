# The store's own refusals counted as the senders' silence

Status: fixed

Found by an independent model tester. Under a rate limit, complete windows lacked up to 1,680 of 8,261 records.

**Cause.** A request that is refused repeatedly is overtaken for over 50 s, and refusals did not hold coverage back.

**Fix.** Heartbeats carry each tenant and signal that got a retryable refusal, and epochs keep the period until 50 s
after its end. It stops the clock of that signal as an outage does, for at most the 5 minutes in which a Collector
retries. An origin keeps only 75 s of delivery times, so a longer stop extrapolates and subtracts those 5 minutes.

The store cannot know of the refusals of a node that is cut off from the catalog until it returns, nor of a proxy's.

**Cost.** Without watermarks, one refusal stops that signal's coverage for 53 s. Refusals for over a minute put it 6 to
11 minutes behind, so default windows are `inconclusive` unless they have a cause. Seals and epochs have a new field,
from cluster version 4.

**Test.** `TestSilenceDuringAnOutageIsNoEvidence`, `TestRefusalsDelayOnlyTheirTenantAndSignal`,
`TestEpochHasBoundedRefusalsUntilSendersHaveRetried`, `TestRefusalsStopTheCoverageOfAnIdleOrigin`.
