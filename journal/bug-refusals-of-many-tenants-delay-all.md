# Open: the refusals of many tenants delay all

Found by `bench/holdout`, whose healthy controls were `inconclusive` in 6 of 22 and 8 of 16 cases, against 1 and 1 in an
earlier run. None of them sends watermarks.

**Cause.** Each case is a new tenant that uploads its history at once, and some get 429 for their surge. An epoch names
48 refused pairs of a tenant and a signal, and a further one stands for all tenants. Since af1c8b0 a recording waits for
refused requests, so it also waits for that entry. Its gap then said that batches of "this tenant" were refused, even
since a time before the tenant's first request.

With only the controls, and data that was 2 minutes old at its upload:

| Cluster | `inconclusive` at bcba921 | With af1c8b0 |
|---|---|---|
| New | 2 of 22, 1 of 16 | 2 or 3 of 22, 1 of 16 |
| After five earlier runs within 90 s | 2 of 22, 1 of 16 | 6 of 22, 8 of 16, all with that gap |

With data that is seconds old, both builds miss the same 4 or 5 and 6 cases, so the result also depends on how long the
preceding scenarios take.

**Fixed in part.** The gap now says that many tenants were refused, which can include this one.

**Why it is open.** The wait is right for a tenant that was refused, and the epoch does not say which those are. A
recording that ignored the entry of all tenants would be complete without a refused request. A higher bound only moves
the fault, enlarges every retained epoch during an overload, and changes the replay of stored seals. A filter of the
refused tenants in that entry would fix most cases, but needs new fields in heartbeats, seals and epochs. None of these
was tried.

**Test.** `TestRecordingIgnoresTheRefusalsOfOtherTenants` is an expected failure.
`TestGapAttributesRefusalsOnlyToARefusedTenant` checks the gap.
