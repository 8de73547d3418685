# A pipelined malformed request got no answer after a half-close

Status: fixed

**Found by** an independent model tester.

**Symptom.** A client that sent a valid and a malformed request on one connection, and then closed its sending side, got no 400 for the
second.

**Cause.** The rule that discards the 400 for a truncated header remembered the end of input that the first request had read.

**Fix.** The connection forgets that end when it becomes idle, so a buffered request counts as truncated only if its own read ends too.

**Test.** `TestNoPrefixOfARequestGetsAPermanentStatus`.
