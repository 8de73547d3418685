# Concurrent sessions of one source supersede each other

A lead of an independent model tester, confirmed by a test. Two processes of one host send numbered batches with watermarks and
their own sessions, but without `X-Source-Id`. If the older one stalls for 2 minutes, its windows are complete without its records.

**Cause.** Both have the host as their source, and a newer session of a source is taken for its restart.

**Open.** Three rules were considered, none built. Never superseding a derived source leaves every restarted process silent for
a day, and a Go `Stream` states the derived source from its second batch. Requiring a common service does that to an agent
whose applications have changed. Requiring that the sessions did not overlap does it to a process whose successor starts
first. Giving each process an `X-Source-Id` avoids the bug.

**Test.** `TestStalledSessionIsAwaitedBesideAConcurrentOne` is an expected failure.
