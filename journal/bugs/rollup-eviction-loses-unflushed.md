# The end of a rollup eviction lost unflushed rows

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** After the disk limit was raised, hourly cells counted 0 of 100 logs for good, also under a pin that had
  counted 100.
- **Cause:** A merge drops the whole cell that contains a floor. `lowerFloors` makes gaps only from parts, and compared
  the oldest unflushed row with the unaligned floor.
- **Fix:** It waits until the rows up to the end of the floor's hour are flushed. Cells that 0.3.0 has already lost are
  not detected; deleting `rollups/` on the stopped nodes rebuilds them.
- **Test:** `TestEndOfAnEvictionKeepsUnflushedRows`.
