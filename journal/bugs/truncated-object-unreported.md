# A truncated object was reported as an outage of the bucket

Status: fixed

**Found by** an independent model tester.

**Symptom.** Reads of it made the status say that all requests to the store fail, and afterwards nothing was reported.

**Cause.** A short range and a 416 counted as failures of the endpoint, and only a missing key queued a verification.

**Fix.** Both are answers about the object, like a 404.

**Test.** `TestTruncatedObjectIsMissingAndNoOutage`.
