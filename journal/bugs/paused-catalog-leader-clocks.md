# A paused catalog leader completed windows and set the time back

Status: fixed

Found by an independent model tester. After a pause of 70 s, windows were complete at once, and for 0.5 s logs without a
time were stored 70 s early.

**Cause.** The pause entered the lease clock in one seal, with new reports and so without an outage. Heartbeats that had
waited were dated by their receipt.

**Fix.** A gap between seals is [an outage](catalog-outage-completes-windows.md). A node's clock counts as having
stepped back only once its heartbeats have shown that for a second.

**Cost.** A real backward step is followed a second later.

**Test.** `TestSilenceDuringAnOutageIsNoEvidence`, `TestDelayedHeartbeatDoesNotSetAClockBack`.
