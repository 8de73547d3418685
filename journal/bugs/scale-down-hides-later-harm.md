# A scale-down hid later harm

Status: fixed

Found by an independent model tester. 90 minutes after one of three instances was removed, 12,000 error logs or a loss
of 90% of the requests gave `no_anomaly`.

**Cause.** Detection ignored the time after the removed instance's last record, and that instance was retired only
afterwards.

**Fix.** Silent origins are retired first. Coverage that a large scope reads again keeps those retirements.

**Cost.** None.

**Test.** `TestScaleDownHidesNoLaterHarm`.
