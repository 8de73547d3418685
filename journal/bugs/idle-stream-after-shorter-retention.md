# A shortened retention forgot idle streams early

Status: fixed

**Found by** an independent model tester.

**Symptom.** After the retention was shortened below a numbered stream's idle time, its next batch got 503 with `X-Expected-Sequence: 1` on every attempt.

**Cause.** The [file with its last number](forgotten-stream-loses-its-sequence.md) was extended by a year minus the retention at its flush, but expired
by the later retention.

**Fix.** The extension is always a whole year.

**Cost.** Such files stay in the hot tier for a year, and then last for the retention. Those written before this change keep their range.

**Test.** `TestSpilledStreamOutlastsAShortenedRetention`.
