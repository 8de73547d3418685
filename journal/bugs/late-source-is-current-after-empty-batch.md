# A late source was listed as current after an empty batch

Status: fixed

**Found by** an independent model tester.

**Symptom.** Of 157 hosts whose logs were 40 s behind, up to 31 were `current`.

**Cause.** An empty batch cleared `Stream.IsDelayed`, however old its watermark was. That suits an agent, which holds its watermark back by up to 2 minutes and is on time.

**Fix.** One empty batch cannot tell the two apart, but the last batch with records can: an agent's watermark is behind its own records. `Stream.IsWatermarkDelayed` is set by late records without such a hold.
A timely watermark clears it, and so does one with the age of an idle agent's that has passed their arrival. Rejected: keeping every delay for 2 minutes, which lists an agent as lagging after it has caught up,
and a sparse late source as current.

**Cost.** One flag of a stream, for sessions that begin after `finalize-upgrade`. A source that has had no late record still counts as holding its watermark back.

**Test.** `TestEmptyBatchKeepsALateSourceLagging`, whose first case failed without the fix.
