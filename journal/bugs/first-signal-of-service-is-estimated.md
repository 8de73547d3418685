# A query was covered before the first records of a service's signal

Status: fixed

**Found by** an independent model tester (`first_signal_of_service_is_estimated`).

**Symptom.** A window of 20 s ago was `estimated` with no rows, and then had 10, within the lateness bound of 2 minutes.

**Cause.** If no origin had the signal, a read was covered up to the seal.

**Fix.** It is covered up to the lateness bound, on the clock that stands still during the store's own faults.

**Cost.** A read of a signal that no origin has yet is covered up to 2 minutes later.

**Test.** `TestFirstRecordsOfASignalCanBeLate`.
