# `admin remove` accepted a voter of the catalog

Status: fixed

Found by an independent model tester. The runbook's steps removed two catalog nodes within 1.2 s, and the catalog lost
its majority.

**Cause.** `remove` and the status counted only shard replicas.

**Fix.** The catalog's leader refuses to remove a voter or learner of its own group. It sends its membership with each
heartbeat's response, and the status counts that replica.

**Cost.** A node's `replicas` in the status is one higher if it has the catalog.

**Test.** `TestCatalogVoterIsNeitherRemovedNorIgnored`, `TestLossMustLeaveTheCatalogAMajority`.
