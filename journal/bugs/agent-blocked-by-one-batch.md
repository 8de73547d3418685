# One batch blocked an agent's signal for ever

Status: fixed

**Found by** an independent model tester.

**Symptom.** A 4 MB request over a link of 200 kB/s, or one just within the decoded size, was never delivered, nor was any later one.

**Cause.** Each attempt had 15 s whatever its size. The agent decoded without the source, which the store charges, and blamed every 413 on a
proxy.

**Fix.** The timeout doubles after each timeout, up to 15 s plus the size at 4 KiB/s. Timing the progress of the body was rejected, because
socket buffers hide it. The agent decodes with its source, and quarantines a batch that the store itself calls too large.

**Test.** `TestLargeBatchOutlastsTheIngestTimeout`, `TestDeliveryAfterFault`.
