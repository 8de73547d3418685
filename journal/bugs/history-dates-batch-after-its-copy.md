# The fault suite dated a batch after its concurrent copy

Status: fixed

**Found by** CI: `TestRandomFaults/seed=3` reported that a snapshot had sequence 53 of a stream, "which was not sent".

**Cause.** The test was wrong, not the store. One batch in ten is sent twice at once. The writer started the copy, and read the clock for the history only after it had built the batch again. On a
loaded machine, the copy was stored and in a snapshot before that. The writer's generator confirms it: with seed 3, batch 53 of that stream is one of the nine in its first 80 that have a copy.

**Fix.** The recorded start precedes both copies. The check is unchanged. `test/promises` already dated a batch by its generation.

**Test.** With a pause of 300 ms after the start of the copy, the former writer gave 8 such violations in one fault of that seed, and the new one none. The pause is not committed.

**Cost.** None.
