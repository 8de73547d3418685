# A large Loki push loses the link of a 16-digit trace ID

Status: open

**Found by** an independent model tester.

**Symptom.** Pushes of 34 to 60 MB were stored, but a query by the trace ID did not find the line. Those of up to 30 MB kept the link.

**Cause.** The corrected form followed the [bytes of 0.5.0](loki-retry-across-roll-is-stored-twice.md) as a whole second copy. `convertLokiPush` dropped it if both exceeded the limit of a payload.

**Fix.** Partial. Such a push now has only the edits between the two forms, about 25 bytes for each short ID. Its digest and route are those of 0.5.0. The tester's pushes keep their link.

**Open.** A push still loses its corrections if the edits do not fit in 64 MiB: from about 55 MiB if each line has 100 bytes and a short ID. Its corrected form is then itself near or above the limit of a log entry's payload.
A refusal would lose lines that 0.5.0 stores, because senders drop a batch after 413.

**Cost.** A payload can have a new private field, from `finalize-upgrade` on. Each decoding or masking of such a payload copies it once.

**Test.** `TestLargeLokiPushKeepsItsAmendment`, seen failing, and `FuzzApplyEdits`. `TestKnownBugLargestLokiPushLosesItsAmendment` is the expected failure.
