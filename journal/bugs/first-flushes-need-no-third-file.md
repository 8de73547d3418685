# `under_replicated` ignored the third file of a new cluster's flushes

Status: fixed

**Found by** an independent model tester (`double_loss_after_repair_in_new_cluster`). 0.5.0 has it.

**Symptom.** Two of five nodes were replaced, all were ready, and `under_replicated` was 0. The loss of two others then took batch index files.

**Cause.** The count inferred the bucket from an earlier part with an object, and a new cluster has none. The repair of a new index file also waited for its postponed upload.

**Fix.** With a configured bucket, flushed parts and index files always need a quorum of files or an object. An index file that lacks a required file is uploaded at once.

**Cost.** A replacement in such a cluster is ready later, once those copies exist.

**Test.** `TestFirstFlushNeedsThreeCopiesWithFiveVoters`, which failed without the fix.
