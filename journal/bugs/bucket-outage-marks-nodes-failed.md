# A bucket outage made queries avoid healthy nodes

Status: fixed

Found by a model, while working on the scrub. A node that failed to read an object was avoided for 3 s by all other
tasks.

**Cause.** Only parts in manifest files were exempt from that rule.

**Fix.** Every cold part is exempt.

**Test.** `TestBucketOutageMarksNoNodeAsFailed`.
