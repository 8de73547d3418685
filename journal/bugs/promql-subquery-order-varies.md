# An instant query over a subquery varied under one snapshot

Status: fixed

**Found by** an independent model tester.

**Symptom.** `topk(3, avg_over_time((m > bool 0)[10m:1m]))` gave 29 different answers in 30 requests. The fault came with the fix that keeps
sorted orders.

**Cause.** The rewrite assumed that a function of one step keeps the order of its input, but a subquery has several steps and returns in map
order.

**Fix.** The result of every function of a range is sorted before its use.

**Test.** `TestTiesOverASubqueryAreRepeatable`.
