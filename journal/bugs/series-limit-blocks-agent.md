# `max_series` blocked all metrics of an agent

Status: fixed

**Found by** an independent model tester.

**Symptom.** With one series over the limit in each request, the agent answered 429 to every metric, also after the limit's removal: 1,285 of 2,005 points were stored.

**Cause.** It kept each partly rejected batch, and those files count against the spool.

**Fix.** A batch whose only unreported rejections are for `max_series` is kept while the quarantine has under an eighth of the spool. After that its rejected records are
logged and counted, but cannot be resent. Other rejections are always kept. Evicting kept files was rejected, since that [has lost data](agent-evicts-quarantined-batches.md).

**Cost.** Once the quarantine has an eighth of the spool, the points that `max_series` rejects are lost, although the agent has acknowledged them.

**Test.** `TestSeriesLimitDoesNotFillTheSpool`.
