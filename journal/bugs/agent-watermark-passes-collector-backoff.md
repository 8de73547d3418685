# The agent's watermark passed requests in backoff

Status: fixed

Found by an independent model tester. From 31 to 43 s after an agent's restart, complete windows lacked a Collector's
requests.

**Cause.** The watermark stopped for 30 s, but a Collector's backoff lasts up to 45 s.

**Fix.** It stops for `ReorderBound`. A watermark lags only above 190 s, so that a restart keeps its verdict.

**Cost.** 20 s more after a restart or a refusal.

**Test.** `TestDefaultWatermarkPassesNoLateRecord`.
