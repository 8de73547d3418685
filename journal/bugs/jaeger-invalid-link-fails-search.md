# One link with a short ID failed every Jaeger search of its service

Status: fixed

**Found by** an independent model tester.

**Symptom.** The searches and the lookup got 503 for as long as that trace matched.

**Cause.** Ingest keeps link IDs as sent, and the OTLP library refuses other sizes.

**Fix.** The Jaeger API pads short IDs and clears others, so stored spans work too.

**Test.** `TestSpanConventions`.
