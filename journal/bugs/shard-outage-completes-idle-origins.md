# Two rules took a shard's outage for silence

Status: fixed

Found by an independent model tester. Ten seconds after an outage, an origin followed its declaring host as idle, or was
retired for an instance that had started meanwhile.

**Cause.** Each rule had its own guard for outages, and these had none. Nor had the end of a superseded session.

**Fix.** All use [one clock](catalog-outage-completes-windows.md) that stops during an outage.

**Cost.** None beyond that.

**Test.** `TestSilenceDuringAnOutageIsNoEvidence`.
