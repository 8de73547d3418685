# Thousands of tenants exhausted a replacement node

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** With 8,000 small tenants, a node with an empty disk passed 1,384 MiB of a 1 GiB budget, also after
  restarts.
- **Cause:** The catalog has only the first and last service of a segment, so each tenant got a gap, a change and a
  horizon in each partition. Each tenant could also keep 2,048 changes in each partition.
- **Fix:** Only the 32 largest tenants get a gap everywhere. For the others, the replica lists the services, and uses
  their partitions; up to 256 failed listings fall back to all partitions. The tenants of a partition share 2,048
  changes, with at least 16 each.
- **Cost:** One query for each small tenant and signal when a replica is attached. Reads under old pins derive more
  cells from rows in partitions with many tenants.
- **Test:** `TestSmallTenantsGetGapsOnlyInTheirPartitions`, `TestTenantsOfAPartitionShareItsChanges`.
