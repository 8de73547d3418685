# An investigation that needs over 30 s never succeeded beside others

Status: fixed

**Found by** a reading of the documents (`long_investigation_gets_503`).

**Symptom.** While short investigations queued for processors, each attempt of a long one was refused after 30 s.

**Cause.** Only an analysis that was alone in its tenant and node was exempt from the deadline.

**Fix.** The oldest analysis of each limit is exempt, unless that limit has refused a request in the last 40 s, or writes starve the cluster. Resuming a
refused analysis was rejected: a retry can reach another node, and needs a newer snapshot.

**Cost.** One long analysis takes one of the at least two turns of its limit.

**Test.** `TestLongRequestFinishesUnlessItDelaysOthersOrTheClusterIsStarved`.
