# One of the agent's rejections could hide one of the store's

Status: fixed

A lead of an independent model tester, confirmed by a test. The agent rejected one record, under the default limits or for a time
ahead. The store later accepted that one and rejected another. The counts were equal, so the batch was deleted without a trace.

**Fix.** A batch with rejections keeps the bounds under which it was decoded. If the store rejects records too, the agent decodes it again
with the more permissive of those and the present ones, and only what is still rejected counts as reported.

The agent also learns the store's limit on a decoded batch, and answers 413 instead of acknowledging a batch that it would have to
quarantine. It refuses to start with a `--source` that no request can carry.

**Tests.** `TestRejectionByTheAgentHidesNoneByTheStore`, `TestAgentRefusesABatchAboveTheDecodedLimitOfTheStore`,
`TestSourceThatCannotBeDeliveredStopsTheAgent`.
