# The agent forwarded a watermark past a missing batch

Status: fixed

Found by an independent model tester. An application pipelined numbered batches. When 2 overtook 1, or 4 overtook 3
after the agent's restart, the later watermark was forwarded, and the earlier batch counted as late. When the retries after a
restart skipped a batch that had been acknowledged, the agent waited for it, and refused the closure for ever.

**Cause.** The agent adopted the first sequence that a run saw as the start of the stream.

**Fix.** A stream starts at 1, and its spooled sequence numbers are kept in `sequences/`. That record can be missing,
after an upgrade or a power loss. So the batches below the first of a run hold the watermark only for 50 s, the bound for
resends that the agent's own watermark has too. An early batch with timestamps declares a watermark in 1973, since the
store would otherwise estimate one from its records.

**Cost.** One small write for each numbered request. A stream that continues without the record has no watermark for
50 s, and its closing batch gets 503 meanwhile.

**Test.** `TestWatermarkPassesNoMissingBatchAtAStartOrARestart`.
