# `finalize-upgrade` succeeded directly after a member had stopped

Status: fixed

Found by an independent model tester. The member had been stopped for its rollback, which was then impossible.

**Cause.** The check used the catalog's liveness, which lags by 3 s.

**Fix.** The receiving node first asks each upgraded member for its version, and answers 409 if one does not give it.

**Test.** `TestUpgradeIsNotFinalizedDirectlyAfterAMemberStops`.
