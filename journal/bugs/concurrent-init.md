# Concurrent `admin init` commands left no node ready

Status: fixed

Found by an independent model tester. One was sent to each of three nodes.

**Cause.** Each node passed the check of its seeds and created its own catalog group.

**Fix.** A node first reserves the creation at its seeds, in the order of their addresses. The others get 409. A
reservation ends after 30 s.

**Test.** `TestConcurrentInitializeCreatesOneCatalog`.
