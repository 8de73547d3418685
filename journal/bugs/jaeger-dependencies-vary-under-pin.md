# Sampled Jaeger dependencies differed between requests

Status: fixed

**Found by** an independent model tester.

**Symptom.** Under one snapshot, a call count alternated between 3,777 and 3,778.

**Cause.** Fractional weights were added in the order of a map.

**Fix.** Calls are counted as integers, and weighted once.

**Test.** `TestSampledCallCountDoesNotDependOnMapOrder`.
