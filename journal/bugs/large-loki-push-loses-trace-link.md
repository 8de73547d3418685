# A Loki push above 32 MiB loses the link of a 16-digit trace ID

Status: open

**Found by** an independent model tester.

**Symptom.** Pushes of 34 to 60 MB are stored, but a query by the trace ID does not find the line. Those of up to 30 MB keep the link.

**Cause.** The corrected form follows the [bytes of 0.5.0](loki-retry-across-roll-is-stored-twice.md) as a whole second copy. `convertLokiPush` drops it if both exceed the limit of a payload.

**Attempts.** None was run. A refusal would break senders that 0.5.0 accepts. A fix needs an amendment with only the lines that differ.

**Test.** `TestKnownBugLargeLokiPushLosesItsAmendment`, an expected failure.
