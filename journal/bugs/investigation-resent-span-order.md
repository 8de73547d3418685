# Different causes under one snapshot after spans were resent

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** With two copies of each span, of which one had a zone, the cause alternated between the zone and its
  hosts.
- **Cause.** `JoinSpans` kept whichever copy the scan returned first.
- **Fix.** It keeps the copy that queries return, by `otlp.SpanCopy.Compare`.
- **Test.** `TestAnalyzeUsesTheSameCopyOfAResentSpanInAnyRowOrder`.
