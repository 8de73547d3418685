# A warm part is unreadable while its node and the bucket are down

Status: limit

**Found by** a model, in a review of the documented limits.

**Symptom.** Reads of that part get 503 until either returns. Nothing is lost.

**Why no read can succeed.** A warm part with an object has one file. Both copies are unreachable, and an answer without its rows would be wrong.

**Rejected.** A second file doubles the warm disks, to cover two simultaneous faults that end without an operator.

**Cost.** None.

**Test.** None of its own.
