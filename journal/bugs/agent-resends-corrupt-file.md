# The documented resend stored a corrupt batch

Status: fixed

**Found by** an independent model tester.

**Symptom.** A quarantined file with one flipped bit got 200, and "charged 1500 EUR" was stored as "charged 9500 EUR".

**Cause.** The command drops the header with its checksum, and the agent had turned off zstd's own.

**Fix.** The frame has its checksum. Files of earlier agents have none.

**Test.** `TestResentFileIsRefusedIfItIsCorrupt`.
