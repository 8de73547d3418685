# One cut link failed every release after 10 s

Status: fixed

Found by an independent model tester. Both nodes still reached the catalog. A release that timed out in a rolling
restart at full load may have had the same cause, but was not repeated.

**Cause.** A release needed a direct call to every node that was up.

**Fix.** After a failed call it asks the catalog's leader, which sees each node's applied index in its heartbeats.

**Test.** `TestReleaseNeedsNoLinkBetweenFollowers`.
