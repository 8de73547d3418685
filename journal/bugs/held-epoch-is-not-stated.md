# Listings did not state a held epoch

Status: fixed

Found by an independent model tester. `/api/v1/origins` and `/api/v1/services` were 25 s old without any sign.

**Cause.** Their handlers set no snapshot headers.

**Fix.** They do, as do the listings of streams and service names. An investigation whose own window ends after a held
epoch has the gap too.

**Cost.** None.

**Test.** `TestOriginListingsNameTheirSnapshot`.
