# A stream could not skip its lost sequences after 10 minutes or a retirement

Status: fixed

**Found by** an independent model tester.

**Symptom.** After `admin recover`, a numbered sender got 503 for good if the survivor had none of its batches and the replacements came late, or if its source was retired first.

**Cause.** The 10 minutes for unknown streams ran while the shard took no writes, and a retirement raises the index that stood for the stream's last batch.

**Fix.** The time of the last delivery counts too. For 30 days, an unknown stream skips once it has lacked its first batch for 10 s. A new stream whose first batch is
that late in those days stores it out of order.

**Cost.** For 30 days after a recovery, a new stream whose first batch is over 10 s late is stored out of order.

**Test.** `TestStreamSkipsItsLostSequencesLongAfterARecovery`.
