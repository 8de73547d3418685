# A flush of many small tenants exhausted each leader

Status: fixed

**Found by** an independent model tester.

**Symptom.** 15,000 tenants with one line each, and 300 keys in total, took every leader past a budget of 1 GiB.

**Cause.** The Parquet footer was built as structs for 256 columns in each block, outside the reservation. The memtable counted almost nothing for a
tenant.

**Fix.** Row groups are encoded one by one, and the footer lists only the columns that fit in 32 MiB. The memtable counts 1 KiB for each column of
each tenant, so the shard flushes earlier, and in bounded parts.

**Cost.** In a part of over about 1,400 blocks, other Parquet readers see fewer than 256 columns.

**Tests.** `TestFooterIsBounded`, `TestBacklogCountsTheMemoryOfColumns`.
