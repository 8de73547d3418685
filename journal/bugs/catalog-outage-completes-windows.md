# An outage of the catalog counted as the senders' silence

Status: fixed

Found by an independent model tester. After two of three nodes were down for 200 s, windows were complete while
Collectors retried, without 802 of 910 records.

**Cause.** Outages were measured on the lease clock, which stops without a leader.

**Fix.** A gap of over 10 s between seals, on either clock, is an outage with a wall time. Every inference from silence
uses one clock, which stays at the outage's start until 50 s after its end. The same hole existed after an outage
between a sparse origin and the store: its unsettled records no longer count as its cadence.

**Cost.** Without watermarks, no later window is complete for 50 s after a restart of the cluster. An epoch has a new
field, so the fix starts with cluster version 4.

**Test.** `TestSilenceDuringAnOutageIsNoEvidence`, `TestGapBetweenSealsIsAnOutageFromVersion040`,
`TestSparseOriginWaitsForRetriesAfterItsOwnOutage`.
