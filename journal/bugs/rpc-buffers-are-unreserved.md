# Large responses between nodes were outside the memory budget

Status: fixed

**Found by** an independent model tester.

**Symptom.** `TestReservationsCoverTheLiveHeap/LogQL_lines` could fail.

**Cause.** A task released its reservation before its response was queued, where it was copied. The caller reserved it only after its
arrival.

**Fix.** Both ends count a response of 1 MiB or more for as long as it is in transit. They cannot refuse it, since it exists already, but
other reservations fail sooner.

**Test.** `TestUnsentResponseIsReserved`.
