# A new instance whose first batch lacked a watermark was no successor

Status: fixed

**Found by** an independent model tester, as a regression of [an earlier fix](resends-gateway-succeeds-host.md).

**Symptom.** After a rolling update with overlap, the old pod stayed `silent` if the new one declared watermarks only from its second batch.

**Cause.** Any source that had carried an origin without watermarks counted as a gateway, even if that origin was its own new process.

**Fix.** Such a source is as old as the oldest instance that it has carried. One process must not succeed two, so the source succeeds none if that
instance still runs or has run for 5 minutes; otherwise the instance itself is [too short-lived](new-process-replaces-stalled-session.md).
An instance whose origins a gateway's watermarks have ended no longer counts as open.

**Failed attempt.** Taking every open instance for running left the old pod `silent` when the new process moved to the agent of its host, where its
origin is `idle`. A real cluster showed that.

**Test.** `TestNewInstanceWithALateFirstWatermarkIsOneSuccessor`.
