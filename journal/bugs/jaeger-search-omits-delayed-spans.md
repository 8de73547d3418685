# A Jaeger search omitted a root or a delayed consumer

Status: fixed

**Found by** an independent model tester.

**Symptom.** With a job 2 hours after its request, each search returned one of the two spans.

**Cause.** A search read an hour around its matches, and looked further only for a later root.

**Fix.** It reads 48 hours around them, and a lookup with a range looks for a missing root in both directions. Cost: a search reads the
trace filters of more parts.

**Test.** `TestSpanConventions`.
