# A bucket that was slower after an outage stayed unreadable

Status: fixed

Found by an independent model tester.

**Symptom.** A bucket answered in 50 ms, failed for 6 s, and then answered in 1.2 s. Cold queries got 503 for 16 s more.

**Cause.** During an outage, a read has [one attempt](buckets-slow-bucket-after-outage.md) of 1 s, or twice the latency from before it.
Its timeout counts as a further failure, until another operation succeeds or the outage is 30 s old.

**Fix.** A read during an outage also starts a probe of its object in the background, with a query's usual timeout. Its success ends the outage and
records the new latency. Doubling the timeout of the reads instead would lengthen every read of a bucket that hangs, whose
[prompt 503](cold-reads-hang-in-an-outage.md) is a guarantee.

**Cost.** During an outage, each node has one more request for one byte in flight. A probe that hangs delays the next by its timeout, usually 4 s.

**Test.** `TestReadsResumeFromAStoreThatIsSlowerAfterAnOutage`, seen failing without the fix.
