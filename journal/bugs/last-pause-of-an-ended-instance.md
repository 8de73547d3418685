# The last pause of an ended instance was covered too early

Status: fixed

**Found by** the developers, with a random model.

**Symptom.**

1. A record of an instance's last pause arrived within 2 minutes, after its window was `estimated`.
2. Without any watermark, windows after the last record of an ended instance were `complete`.
3. An ended stream that held its watermark back stayed `unaccounted` after it had delivered its whole backlog.

**Cause.** The bound ran from the last delivery, and not from the end. An ended origin made only the time up to its last record an estimate. A late stream's progress was only its watermark.

**Fix.** The bound also runs from the time until which the instance ran. Its time up to the end, and any signal without watermarks, is `estimated`. A stream's newest record counts as its progress.

**Cost.** A window waits longer by the instance's last pause.

**Test.** `TestLastPauseOfAnEndedInstanceKeepsTheLatenessBound`, and `TestRandomFleetIsCoveredOnlyAndAlwaysAfterItsDeliveries`, which showed the first and the last before the fix, and `complete` windows of the second kind.
