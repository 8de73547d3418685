# The expiry of 25,000 tenants stalled the catalog

Status: fixed

Found by an independent model tester. Another tenant's batches took 74 s to reach a snapshot.

**Cause.** `recordExpiry` copied the map of all tenants for each part, under the catalog's lock.

**Fix.** It copies the map once per command. The result is the same, so logs replay unchanged.

**Test.** `TestExpiryCopiesTheTenantsOncePerCommand` bounds the allocated bytes.
