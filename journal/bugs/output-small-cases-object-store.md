# A secret in a start error, and the simulator's `Host` check

Status: fixed

Found by an independent model tester. The error for a malformed `object_store.url` quoted its password, and the
simulator of `dev` listed objects for any `Host`.

**Cause.** The errors had the raw URL. The simulator lacked the nodes' guard against DNS rebinding.

**Fix.** Errors hide everything before an `@` and after a `?`. A simulator that listens on loopback answers other hosts
with 403.

**Test.** `TestErrorOfAMalformedURLHasNoSecret`, `TestLoopbackServerRefusesOtherHosts`.
