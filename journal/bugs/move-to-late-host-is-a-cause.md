# Pods that had moved to a late host were a loss of requests

Status: limit

**Found by** an independent model tester. 0.5.0 has it too.

**Symptom.** Three of four pods were replaced by pods on a host whose stream with watermarks was 70 to 300 s late. The healthy service was a cause in 36 of 36 requests, with "fell from 3.9/s to 1.06/s".

**Cause.** The [wait for the streams of other services](complete-window-ignores-lagging-source.md) lowered the covered time, which only `no_anomaly` needs. An absence counts up to the delivered time of the service's own origins.

**Fix.** Coverage names the delivering stream with the lowest watermark. A candidate that has only losses is withheld while that stream lacks their first 30 s, and a gap names it. After 2 minutes, hosts that have stopped must
account for half of the loss, so that a host that is always late does not hide every loss. Lowering the delivered time was rejected: a real loss would then have been `no_anomaly`, and failures would have waited too.

**Cost.** Beside any stream that is over 20 s late, or an agent that holds its watermark back, a real loss without failures is `inconclusive` for up to 2.5 minutes. If its hosts have stopped, that lasts as long as the stream is late.
A stream that has been silent for 2 minutes, or has no watermarks, is outside the bounds of coverage, and so is a scale-up onto a host that is over 2 minutes late. Their missing records can still be a cause (`move_beyond_lateness_bounds_is_a_loss`), because a real loss beside a dead or late host gives the same data.

**Test.** `TestLossIsNoCauseWhileALateStreamCanRefuteIt`, which failed without the fix, and `TestLateStreamIsNamedWhileItDelivers`.
