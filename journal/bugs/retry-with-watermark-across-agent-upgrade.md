# An application's retry was stored again after its agent's upgrade

Status: fixed

Found by a model developer who read the code. An agent of 0.3.0 delivers every request under its own source. Now a
request with `X-Source-Id` and `X-Watermark` goes to `<agent>/<application>`, and batch IDs are per source.

**Fix.** The agent names its own source in `X-Former-Source-Id`, and the leader looks the batch up there too, and where
that source's batch can have been spread. The lookup of a batch without timestamps also searches the recently flushed
index files, since the two attempts have different watermarks.

**Rejected.** Sending old records under the agent's source needs no header, but ignores their application's watermark.

**Failed attempt.** The lookup first waited for the next periodic heartbeat to confirm its leader. That limited an agent
to 10 such batches a second, so a confirmation now sends its own.

**Cost.** Until its watermark is an hour past the agent's start, each such batch takes a round trip, about 6 ms,
in the shard of the agent's source, on which its queue already depends. A
leader that runs 0.3.0 does no lookup, so upgrade the nodes before the agents.

**Test.** `TestRetriesOfBatchesThatRelease030Stored`, `TestRetryIsLookedUpOnEveryRouteOfItsFormerSource`,
`TestRetryOfAnApplicationReachesTheSameStream`, `TestConfirmationDoesNotWaitForATick`.
