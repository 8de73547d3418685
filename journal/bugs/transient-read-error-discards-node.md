# Three seconds of EIO made intact nodes discard their state

Status: fixed

**Found by** an independent model tester.

**Symptom.** On two of three nodes this lost the catalog. Release 0.3.0 survived it; the fault came with the fix for unreadable logs.

**Cause.** The first EIO counted as a bad sector.

**Fix.** `retryRead` reads 15 times, a second apart, and between them writes a probe file and reads it back from the device. Only an error
that persists on a working device discards the state. If the probe fails, the node exits as 0.3.0 did. The identity file and the scrub use
the same rule.

`TestUnreadableLogIsStaleDisk` asserted the old rule, and is now `TestReadErrorIsNoStaleDisk`.

**Test.** `TestOnlyAPersistentReadErrorOfAWorkingDeviceIsAStaleDisk`.
