# A grouping by log body reserved too little memory

Status: fixed

**Found by** the project's own tests.

**Symptom.** `TestReservationsCoverTheLiveHeap` failed once in five runs. Its case `groups` reached 97% of the limit in three of eight
further runs.

**Cause.** A chunk reserved its decoded columns, but not the copies of its bodies as encoded values and keys.

**Fix.** An aggregation that reads bodies reserves three times as much for each chunk. Twice left the case at 81%; three times, at 66% in
nine runs. The test is unchanged.

**Test.** `TestReservationsCoverTheLiveHeap/groups`, which shows it only now and then.
