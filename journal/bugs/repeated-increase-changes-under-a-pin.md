# A repeated `increase` query changes under a pin

Status: fixed

Found by the history checker, before the release. The `increase` aggregate gave another value for the same snapshot when the query was repeated.

A repeated query answers a part from its group index, which holds totals and not single points. `increase` needs each point to find the counter resets.

The kernel now states that it needs each point (`NeedsEachPoint`), and the scan then skips the index. `TestRepeatedIncreaseOfAPartKeepsItsValue` failed before the fix. The first tests of the aggregate
ran each query once, so they never reached the index. Repeated `increase` queries now cost a scan each time.
