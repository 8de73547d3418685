# A 403 for a missing marker stopped cold writes with an unclear error

Status: fixed

Found by a model, in a review of the location check. S3 answers 403 for a missing key unless the policy grants
`s3:ListBucket`, and the error named only the refused lookup.

**Cause.** Only `NoSuchKey` counted as a missing key.

**Fix.** After a refused lookup, a listing decides whether the key exists. If that is refused too, the error names the
required permissions.

**Test.** `TestLookupThatGets403ConsultsTheListing`, against a mock server.
