# A restarted agent's retry was stored again by a leader of 0.3.0

Status: fixed

Found with an independent model tester's history of a rolling upgrade: 9 of 1,442 batches were stored twice when the agent
restarted while two nodes still ran 0.3.0.

**Cause.** For 50 s after a restart the agent sent no watermark, so its large batches of several hosts were spread. Their
first attempts had a watermark and were in the source's shard, where a leader of 0.3.0 does not look.

**Fix.** Meanwhile, a continued stream's batches with timestamps declare a watermark in 1973. That keeps their route, and
does not move the stream's watermark.

**Cost.** A stream that had never declared a watermark lags for those 50 s.

**Test.** `TestBatchAfterARestartHasAWatermarkAndIsNotSpread`.
