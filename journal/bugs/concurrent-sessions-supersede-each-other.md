# Concurrent sessions of one source superseded each other

Status: fixed

A lead of an independent model tester, confirmed by a test. Two processes of one host send numbered batches with watermarks and
their own sessions, but without `X-Source-Id`. If the older one stalled for 2 minutes, its windows were complete without its records.

**Cause.** Both have the host as their source, and a newer session of a source was taken for its restart.

**Fix.** A stream remembers that its first batch stated no source; a Go `Stream` states the derived one from its second. Such a session
counts only for its own services, and ends by the rule of instances: with a successor of its own in that service, which started toward
its end or later. Investigations then check the request rate, as after any replacement. Between such a session and one with a stated
source, the newer ends the older only if it carries all its services, which covers a restart across the upgrade.

**Regression.** The first fix judged each signal of a session alone, as an independent model tester showed. A stalled log stream did not count for
a service that had only sent spans in its session, and it ended when another worker started although its spans went on. A session now counts in all
its signals for all its services, and ends as a whole.

**What remains.** If all signals of a session stall, [another process of its service](new-process-replaces-stalled-session.md) can pass for its restart.

**Rejected.** Never superseding a derived source leaves every restarted process silent for a day. Requiring a common service of all
sources does that to an agent whose applications have changed.

**Cost.** A header and a stream have a new flag from cluster version 4, so the fix applies to sessions that begin after `finalize-upgrade`.
A process that ends without a closure or a successor is `silent` until it is retired or forgotten, although another of its host has started.
The listing of streams calls a replaced session `stale` instead of `closed`.

**Test.** `TestAnonymousSessionEndsOnlyWithASuccessorOfItsOwn`, `TestStreamStaysAnonymousOnceItsSenderStatesTheDerivedSource`,
`TestSignalsOfAnAnonymousSessionAreOneProcess`, `TestSpillMarksAnAnonymousStreamOnlyIfWindowsAwaitIt`.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
