# A bucket that is slower after an outage stays unreadable (open)

Found by an independent model tester.

**Symptom.** A bucket answered in 50 ms, failed for 6 s, and then answered in 1.2 s. Cold queries got 503 for 16 s more.

**Cause.** During an outage, a read has [one attempt](bug-buckets-slow-bucket-after-outage.md) of 1 s, or twice the latency from before it.
Its timeout counts as a further failure, until another operation succeeds or the outage is 30 s old.

**Fix.** None was tried. Doubling the timeout after each attempt that exceeds it would also lengthen every read of a bucket that hangs, whose
[prompt 503](bug-cold-reads-hang-in-an-outage.md) is a guarantee. A probe in the background, started by such a timeout, would avoid that.

**Test.** `TestReadsResumeFromAStoreThatIsSlowerAfterAnOutage`, expected to fail.
