# `admin compact` always failed for small parts with large indexes

Status: fixed

Found by an independent model tester. With two parts of 100,000 attribute keys each in one window, every call failed
after 45 s with "last job error: <nil>".

**Cause.** The new limit on the indexes of a merge's inputs refused the pair, but both still counted as small parts,
whose merge a compaction waits for.

**Fix.** A part is small only if its index is at most half of that limit, so any two small parts can be merged.

**Cost.** A part with a larger index is not merged with tiny ones either.

**Test.** `TestCompactionEndsWhenIndexesPreventAMerge`.
