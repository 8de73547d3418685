# A large pinned page gets 400 during the upgrade (open)

**Found by** an independent model tester.

**Symptom.** Through a node of 0.3.0, a page of 56 to 90 MB on nodes of 1 GiB got 400 once the nodes with its rows were upgraded.

**Cause.** An upgraded node also reserves the encoded copy of the page. A new coordinator then reads in steps, which 0.3.0 cannot.

**Fix.** None. Reserving the copy outside the limit of the request was tried and undone: the script still had 3 violations, and a page of
83% of the limit got 429 where steps had answered it.

**Test.** `TestPageWithinTheLimitNeedsNoSteps` is expected to fail.
