# A forgotten stream could not continue its sequence after the retention

Status: limit

Found by an independent model tester. With a short retention, the next batch of a forgotten stream got 503 with
`X-Expected-Sequence: 1` on every attempt.

**Cause.** The index file with the stream's last number expired with its rows.

**Fix.** Such records have their own files, which last at least a year.

**Remaining.** After that, and after the retention, a sender must start a new session. Keeping every session for ever has
no bound, and accepting any number from an unknown stream would let a batch overtake the first.

**Cost.** 16 bytes for each forgotten stream, for a year.

**Test.** `TestSpilledStreamOutlastsAShortRetention`.
