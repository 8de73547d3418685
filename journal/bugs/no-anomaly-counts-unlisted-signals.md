# A default `no_anomaly` had a false gap about further signals

Status: fixed

Found by a model developer on a cluster. Each had the gap "2 more signals, which lag less, are incomplete."

**Cause.** That verdict ends the window where coverage ends and empties the list of incomplete signals, so all of them counted as
omitted from it.

**Fix.** It has no such gap.

**Test.** `TestNoAnomalyHasNoGapAboutUnlistedSignals`.
