# An agent's old closure ended an application's stream before its backlog

Status: fixed

**Found by** an independent model tester (`pending_closure_ends_application_stream`).

**Symptom.** An agent with `--close-on-exit` restarted during an outage, and an application continued its stream. A window was `complete` with 0 of 2 records.

**Cause.** The agent omitted an earlier run's closure only for its own stream.

**Fix.** It omits the closure of any stream that has a later batch in the spool. The start reads each pending file's stream for that. A first attempt decided before the probe that waits for the store, so the reproduction still failed; it now decides again afterwards.

**Cost.** An agent's start reads the metadata of each pending file, and its memory has 8 more bytes for each.

**Test.** `TestClosureOfAnApplicationStreamIsOmittedOnlyIfTheStreamHasContinued`, `TestClosureIsOmittedIfItsStreamContinuesWhileTheStoreDoesNotAnswer`.
