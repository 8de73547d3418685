# The streams of applications behind the agent had five faults

Status: fixed

**Found by** an independent model tester.

**Symptom.** For an application with `X-Watermark`, an exact retry could be stored twice, a watermark passed a missing sequence, and
`--close-on-exit` left its stream open. One misdated log in each batch filled the quarantine, which then blocked the signal. After a restart
during an outage, an application with its own key got 503. All came with earlier fixes of the agent.

**Cause.** The stream of a request depended on what the process had seen. The agent did not know the retention, so it acknowledged records
that the store always rejects. Checked keys were in memory.

**Fix.** The stream depends only on the request's headers. A batch that overtakes an earlier sequence loses its watermark. The exit closes
the streams of this run. Acknowledgements carry the retention, so the application learns of the rejection and nothing is quarantined.
Checked keys are saved as digests.

A retry of a batch with a watermark that an agent of 0.3.0 had taken is still stored again, because the source differs; the changelog has
the upgrade step. `TestApplicationKeepsItsOwnWatermark` now expects a batch without a watermark in the agent's stream.

**Test.** `TestRetryOfAnApplicationReachesTheSameStream`, `TestWatermarkOfAnApplicationPassesNoMissingBatch`,
`TestExitClosesTheStreamsOfApplications`, `TestRecordBeforeTheRetentionIsReportedToItsSender`, `TestCheckedKeyNeedsNoStoreAfterARestart`.
