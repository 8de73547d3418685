# A recovery stated a gap of days that it had not printed

Status: fixed

**Found by** an independent model tester, in 4 of about 20 recoveries under load.

**Symptom.** `admin recover` printed a gap of seconds, but committed one for all tenants back to the oldest unflushed record.

**Cause.** Three mistakes. The preview used the applied catalog, while the recovery commits the survivor's whole log, often with one more seal. That seal's cut was compared with
the shard's commit index, which a follower learns later than the catalog does, so entries that it had counted as lost. And the report was the preview, not what the commands had done.

**Fix.** The plan applies the tail of the catalog's log first. The catalog records the term of each shard's last report, and a log that ends in that term or a later one is known to match up to the cut.
The last index alone would not do, because the tail can be a deposed leader's. The report is the union of both commands.

**Cost.** The catalog records a term for each shard, and the plan fetches the tail of the catalog's log.

**Test.** `TestRecoveryPreviewsTheGapThatItCommits`.
