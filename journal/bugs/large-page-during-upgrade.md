# A large pinned page gets 400 during the upgrade

Status: fixed

**Found by** an independent model tester.

**Symptom.** Through a node of 0.3.0, a page of 56 to 90 MB on nodes of 1 GiB got 400 once the nodes with its rows were upgraded.

**Cause.** An upgraded node also reserves the encoded copy of the page. A new coordinator then reads in steps, which 0.3.0 cannot.

**Fix.** Until `finalize-upgrade`, a node holds only the keys and JSON of the records against the limit, as 0.3.0 does, and adds the copy to
its pool without a refusal. Cost: until then, large pages can take twice their share of the pool, as in 0.3.0.

A first attempt reserved the copy in an account of its own. The pool then refused a page of 83% of the limit with 429.

**Test.** `TestPageWithinTheLimitNeedsNoSteps`. Pages of up to 90 MB kept their bytes during a roll of real nodes.
