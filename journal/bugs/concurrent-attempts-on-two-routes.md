# Two attempts in flight on different routes were both stored

Status: fixed

Found by a model developer who read the code. A gateway's large batch with an ID is spread before `finalize-upgrade`,
and goes to its source's shard afterwards, or as soon as it has a watermark. Two concurrent attempts each looked in the
other's shard, found nothing yet, and committed.

**Cause.** A lookup saw only applied batches.

**Fix.** An attempt claims its content key on its own leader before the lookups, and commits only in the term of that
claim. A lookup that finds a claim makes its attempt fail with 503. At least one of two attempts therefore sees the other.

**Cost.** Both attempts can get 503; the next retry succeeds. A leader that runs 0.3.0 neither claims nor looks up.

**Test.** `TestConcurrentAttemptsOnTwoRoutesAreStoredOnce`.
