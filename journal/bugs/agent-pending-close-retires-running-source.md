# A pending closing batch ended a running agent's source

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a restart with `--close-on-exit` during an outage, the source did not count for 3 to 4 s.

**Cause.** The next run sent the old closing batch.

**Fix.** A closing batch of an earlier run is sent without the flag if the stream continues. That alone still failed in 19 of 60 listings:
the first run had handed the batch to a leader without a quorum, which committed it later. The agent now sends it only after an empty batch
has been acknowledged. A heartbeat can no longer follow the closing batch during the shutdown.

**Test.** `TestClosingBatchOfAnEarlierRunDoesNotEndTheStream`.
