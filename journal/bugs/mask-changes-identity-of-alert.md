# A mask restarted an alert, or kept its incident open

Status: fixed

**Found by** an independent model tester.

**Symptom.** When a label got a mask, its alert became pending again. After a restart, or if the mask was in the name of the service, the incident never resolved.

**Cause.** Rules know an alert by its labels, and incidents by its name, service and the fingerprint of its labels. A mask changes each of those at another time. A masked alert continued
only one that ended in the same evaluation, but the old series stays in the range.

**Fix.** The fingerprint is the identity, because no mask changes a stored one. An alert keeps those of all its label sets, continues any unresolved alert with the same masked labels or
an earlier fingerprint, and ends all of them when it resolves. If either key has a mask, an incident finds an alert by its fingerprint. Alerts or episodes that a mask has made equal are joined.

**Cost.** The state of an alert has 32 bits of a hash of its unmasked labels, as its incident already had. Both label sets fire while both series are in the range.

**Test.** `TestAlertFiresThroughoutAMaskAndResolvesEachFingerprint`, `TestAlertsResolveAfterTheirServicesGetOneMask`, `TestOnlyAMaskMakesAFingerprintIdentifyAnAlert` and
`TestResolutionEndsTheFingerprintFromBeforeAMask`, seen failing.
