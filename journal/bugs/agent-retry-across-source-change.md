# A retry was stored twice after the agent's source changed

Status: limit

A lead of an independent model tester, confirmed by a test. The default source is the host name, so an agent that restarts in a
new pod on the same volume has another. The requests whose responses the restart had lost were stored under both.

**Cause.** A batch ID belongs to a source, and the agent forgot each batch at its delivery.

**Fix.** Each run records the digests of its last 16,384 requests. A later run with another source delivers such a request
under the source that it had, where the store recognizes it. Dropping it instead would lose it if the tenant or the cluster changed too.

**Failed attempt.** The first version also recorded the requests that it refused. An independent model tester showed that their retries
reopened the closed source, and windows then waited for it.

**Cost.** One write without a sync for each request, and up to 4.3 MiB outside the spool's limit. A new directory has no such record.

**After an agent of 0.3.0**, which left no record either, only the store can tell a retry from a new request. The session file has that agent's source.
For an hour, batches name it in `X-Former-Source-Id`, which was limited to a prefix of the source, and cost a lookup in its shard. Considered, not built:
an empty batch with the same ID under the old source, whose 409 would tell the same with any release, but which reopens that source if it was closed.

**Open** as `agent_upgrade_with_new_source_doubles_retries`: before `finalize-upgrade`, a leader can be unable to read that field. A payload that another sender
could have sent does not name the old source, because a cloned directory would lose it as the duplicate of the original agent's.

**Tests.** `TestRetryKeepsTheSourceOfItsFirstAttempt`, `TestRefusedRequestTakesTheSourceOfTheNextRun`, `TestUniqueRequestsNameTheSourceOfAnAgentOfRelease030`,
`TestRetriesOfBatchesThatRelease030Stored`, and the expected failure `TestRetryKeepsTheSourceThatItHadInAnAgentOfRelease030`.
