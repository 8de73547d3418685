# An agent's watermark passed a missing batch after 1,024 later ones

Status: fixed

**Found by** an independent model tester.

**Symptom.** A window was `complete`, and then gained the records of a batch that had been in backoff.

**Cause.** The set of early sequences had a limit, at which it closed the gap.

**Fix.** The set has ranges, so only the number of gaps is limited, and a batch past that limit counts as missing. A 503 at the limit was rejected: an application that has given up
one batch would lose all later ones. Its watermark now stays until a new session. The limit had also been the only end of a false gap from an outdated file, so
a gap between the file and the first new batch of a run ends after 15 minutes, and a file that cannot be updated is deleted.

**Cost.** A stream's watermark stays behind a batch that its application has given up, until a new session. The sequence file has new members, such as `early_ends`.

**Test.** `TestWatermarkWaitsForAMissingBatchBehindAnyNumberOfLaterOnes`, `TestOutdatedSequenceFileOnlyDelaysTheWatermark`, `TestSequenceSetHasTheLongestPrefix`.
