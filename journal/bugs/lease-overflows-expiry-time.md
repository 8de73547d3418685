# A lease of 290 years expired in 1732

Status: fixed

Found by an independent model tester. `snapshots.lease: 290y` gave that `expires_at`.

**Cause.** The sum of the wall time and the lease overflowed.

**Fix.** A pin's lease is at most 100 years.

**Test.** `TestLeaseOfCenturiesExpiresInTheFuture`.
