# Jaeger reads took a node to 2.7 times its budget

Status: fixed

**Found by** an independent model tester.

**Symptom.** Eight clients opened a trace of 100,000 spans.

**Cause.** Spans were collected, decoded and encoded before any reservation.

**Fix.** Spans are reserved as they arrive, the response before its conversion, and each trace is converted within working memory.
Truncating by the budget was rejected: nodes of different sizes would return different bytes. Cost: a version 3 response now gets 400 above
about a seventh of the limit of one read.

**Test.** `TestTraceIsRefusedBeforeItsConversionExceedsTheMemory`.
