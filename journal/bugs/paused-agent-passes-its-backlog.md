# The watermark of a paused agent passed its applications' backlog

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a pause of 200 s, the first heartbeat had a watermark beyond the records that the applications were still retrying.

**Cause.** The agent took its own stall for their silence.

**Fix.** It notes each second that it can append. After a gap of over 20 s, the watermark stands still for 50 s, as after a restart.

**Cost.** Those 50 s.

**Test.** `TestStallOfTheAgentHoldsTheWatermark`, which failed without the hold.
