# `order_by` misordered close sums beyond 2^63

Status: fixed

**Found by** an independent model tester (`read_tools_small_cases`).

**Symptom.** Sums that differed by 1 came in the order of their groups.

**Cause.** The rank had only the nearest float.

**Fix.** The rank of such a sum also has its rounding error. Snapshots of 0.5.0 keep the old order, so that native queries get no 410 for this.

**Cost.** The rank of a sum from 2^63 on is longer, and the request between nodes has the new flag `RanksRoundedSums`.

**Test.** `TestOrderByComparesLargeSumsExactly`.
