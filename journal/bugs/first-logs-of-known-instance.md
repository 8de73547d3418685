# A known instance's first logs were not awaited

Status: fixed

Found by an independent model tester. An instance that logs only errors was 40 to 95 s late with its first 400, and the
verdict was `no_anomaly`.

**Cause.** An unsent signal was awaited only in an instance's first 2 minutes, and only if its service had it.

**Fix.** Every instance that has not ended is awaited for 2 minutes in its service's signals, and without watermarks in
logs too. An agent's logs count for services that have never logged. A new origin's first delivery can also have
overtaken a request, so it counts from 50 s before its first record.

**Cost.** A service in which an instance lacks logs, or another of its signals, is complete after 2 minutes instead of
1, or with watermarks instead of at once.

**Test.** `TestUnsentSignalsAreAwaited`, `TestFirstDeliveryOfALateOriginCanOvertakeARequest`.
