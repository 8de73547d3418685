# One 429 hid every stall of its tenant and signal

Status: fixed

Found by an independent model tester. The logs of a failing callee stalled, and another service got one 429. The callee
stayed `current`, so its caller's release was blamed, or the verdict was `no_anomaly`.

**Cause.** Refusals and outages stop the clock from which silence is judged. The state of an origin came from that
clock too, so none became overdue.

**Fix.** While a clock is stopped, a service is also judged by the running clock. An origin that is lagging or silent
by that one is `lagging`. Covered times and retirement still use the stopped clock.

**Cost.** Each service is judged twice during refusals and outages.

**Test.** `TestRefusalHidesNoStall`.
