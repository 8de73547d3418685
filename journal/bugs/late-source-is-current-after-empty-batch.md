# A late source is listed as current after an empty batch

Status: open

**Found by** an independent model tester.

**Symptom.** Of 157 hosts whose logs are 40 s behind, up to 31 are `current`. Their windows are still uncovered.

**Cause.** An empty batch clears `Stream.IsDelayed`, however old its watermark is. That suits an agent, which holds its watermark back by up to 2 minutes and is on time.

**Fix.** None was built. One batch cannot tell the two apart. The candidate keeps the delay until the watermark is timely or 2 minutes past the last late record, so that an idle agent lags that long after an
outage. It changes the stream table, and so needs a flag in the header.

**Test.** `TestLateSourceLagsAfterAnEmptyBatch` is expected to fail.
