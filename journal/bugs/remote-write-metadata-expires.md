# Repeated remote write metadata was a duplicate

Status: fixed

Found by an independent model tester. Prometheus repeats an unchanged request with only metadata. Only the first was
stored, so a later range listed nothing.

**Cause.** Every remote write payload counted as unique.

**Fix.** Only one with a sample time does.

**Test.** `TestRepeatedMetadataIsNotARetry`.
