# An `ended` fact did not end a stream whose first batch followed it

Status: fixed

**Found by** an independent model tester.

**Symptom.** The stream lagged until it was retired.

**Cause.** A fact ended only the streams that existed.

**Fix.** Each minute, a leader looks up the facts about its silent sources, and ends those whose sessions have records from before the end and no progress beyond it. Rejected: applying the fact in the reader,
after which the table keeps the stream for longer than the fact.

**Cost.** One pass over the table each minute, and one request to the shard of the facts if a source is silent. It needs cluster version 6.

**Test.** `TestFactEndsAStreamWhoseFirstBatchFollowsIt`, which failed without the fix.
