# An exact Loki retry across the roll was stored twice, or got 409

Status: fixed

**Found by** an independent model tester. It was a regression of two fixes of the push endpoint.

**Symptom.** A push that a node of 0.5.0 had stored was no duplicate on an upgraded node, if its metadata had a short or upper-case ID, or two levels.

**Cause.** The digest of a batch is that of its conversion to OTLP, which those fixes had changed.

**Fix.** A push converts to the bytes of 0.5.0 again. If the corrected form differs, it follows as an amendment, as for OTLP JSON. It starts at `finalize-upgrade`, and counts once toward the
tenant's rate; an independent model tester found that it had halved that.

**Cost.** Such a push is converted twice, and has twice the bytes in the write-ahead log. If both forms together exceed the limit of a payload, it [has only their differences](large-loki-push-loses-trace-link.md).

**Test.** `TestLokiPushKeepsItsIdentifyingBytes`, with digests from 0.5.0, seen failing.
