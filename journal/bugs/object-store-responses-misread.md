# Some responses of the object store were misread

Status: fixed

**Symptom.** A server that ignores `Range` gave the first bytes of an object for any offset. A gateway's 404 made intact objects count as missing.
`ExpiredToken` did not stop a new node. With a private certificate authority, the status advised checking the region. `PutIfAbsent` dropped its
condition after a 503.

**Cause.** The client never read `Content-Range`, and the S3 library turns every 404 into `NoSuchKey`.

**Fix.** A read skips to its offset if the response has no `Content-Range`. A 404 without an S3 error document is a failed request. Expired tokens and
untrusted certificates are misconfigurations, and an outage names its last error. `PutIfAbsent` served only clusters beside 0.3.0, and is deleted.

**Test.** `internal/objstore/responses_test.go`.
