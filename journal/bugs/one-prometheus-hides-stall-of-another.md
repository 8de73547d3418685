# One Prometheus hid the stall of another

Status: fixed

**Found by** an independent model tester, the first case as a regression from 0.3.0.

**Symptom.** A server's remote write stalled. Its target stopped counting without a gap if another server began to scrape an old target, dropped its own
target of the same address, or was the only one of a pair to deliver after `finalize-upgrade`.

**Cause.** Any new `INSTANCE@SOURCE` was a successor. A staleness marker ended its host for all servers. And the first server under the new name continued
the whole origin of the pair.

**Fix.** A new scrape of an older host [is no further process](process-of-older-host-replaces-stalled-host.md). A marker ends another server's instance
only if that was already beyond the lateness bound, so that a removed replica still ends. An origin is continued once each of its known senders has the new name.

**Cost.** If one server of a pair misses a target's marker, as during its restart, its instance needs a successor.

**Open.** Before `finalize-upgrade`, a pair has one origin, as in 0.3.0, so the time until then is covered by either server.
That origin keeps only the senders of its last 2 minutes, and none of spread batches, so an
earlier stall leaves no trace. Conversely, a server whose name changes at the finalization has the origins of one that stalls as another starts, and an origin of
unknown senders that pauses for over 2 minutes can have stalled. Their old names count until they are `idle`, after 15 minutes. No code was tried for those.

**Test.** `TestOnePrometheusHidesNoStallOfAnother`. `TestStallOfOneOfTwoServersLongBeforeTheUpgradeIsAwaited` and
`TestServerThatIsRenamedDuringTheUpgradeContinuesItsTargets` are expected failures.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
