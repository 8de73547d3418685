# A flipped bit in the audit spool invented a request

Status: fixed

**Found by** an independent model tester.

**Symptom.** The audit showed a request for the tenant `paylents-14`, and stated no damage. By reading, a write that failed on a full disk was never repeated, and its
incomplete line would spoil the next record.

**Cause.** The spool accepted each line that parsed as JSON, and counted records as written before the write.

**Fix.** Each line has a checksum, and damaged ones are stored as an `omitted` count. A failed write is repeated at the same offset.

**Cost.** Each line of the spool has the new member `crc32`. A damaged record is counted, not recovered.

**Test.** `TestDamagedSpoolAltersNoRecordAndStatesTheLoss`, `TestRecordsAreSpooledOnceTheDiskWorksAgain`, `TestNoFlippedBitAltersCheckedJSON`.
