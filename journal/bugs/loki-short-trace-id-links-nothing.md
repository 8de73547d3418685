# A pushed trace ID of 64 bits linked no trace

Status: fixed

**Found by** an independent model tester (`public_reports_0_5_0`).

**Symptom.** A line with 16 digits as its `trace_id` was not among the logs of its trace.

**Cause.** The encoder needed 32 digits.

**Fix.** It pads the ID, and keeps the attribute. LogQL shows the ID as it was sent.

**Cost.** It starts at `finalize-upgrade`. Such a push needs an [amendment](loki-retry-across-roll-is-stored-twice.md).

**Test.** `TestLokiMetadataIsStoredAsAFieldOrAnAttribute`.
