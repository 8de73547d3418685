# A masked label matched another series

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a restore and a changed rule, the second request of a scrape got `duplicate`, although only the first was stored.

**Cause.** A mask matched any text, and the points differed only in the masked label.

**Fix.** The tenant's current and former rules mask both sides, and the keyed hashes must be equal. The key of an erasure is gone, so a match with its mask counts
only beside an equal point of the same resource and time. Otherwise the points are stored if some have no match, and reported as rejected if all have one.

**Cost.** The comparison masks both sides under the current and former rules. A resent point that only an erasure's mask matches can be reported as rejected.

**Test.** `TestMaskedSeriesStandsForNoOtherSeries` and `TestMatchWithAnErasedSeriesIsUnverifiedWithoutAnEqualPoint`.
