# Concurrent OTLP exports exceeded the memory budget

Status: fixed

**Found by** an independent model tester.

**Symptom.** 32 exports took a node of 1 GiB to 2,434 MiB.

**Cause.** Each held up to 64 MiB twice, without a reservation.

**Fix.** Each record is reserved, and written without a second copy.

**Test.** `TestOTLPExportReservesItsRecords`.
