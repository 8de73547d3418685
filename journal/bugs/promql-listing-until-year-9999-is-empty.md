# A listing until the year 9999 was empty

Status: fixed

**Found by** an independent model tester.

**Symptom.** `series` and `labels` with `end=253402300799` or `end=1e18` returned nothing.

**Cause.** The unit of a number was inferred from its size, which gave 1978 or 2001.

**Fix.** The Prometheus API accepts another unit than seconds only if it gives a time since 2010.

**Cost.** The Prometheus API no longer accepts a time before 2010 in another unit than seconds.

**Test.** `TestEndpoints`.
