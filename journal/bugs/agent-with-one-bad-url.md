# One bad URL made the agent quarantine valid batches, or stop

Status: fixed

**Found by** an independent model tester.

**Symptom.** With one URL on a gRPC port, 5 of 20 valid batches were quarantined. With one proxy answering 500, none was delivered.

**Cause.** Any 400 counted as the store's verdict, and the empty batch that tested it reached another node. A source kept its node after a
final error.

**Fix.** An error without the store's body is foreign. The client tries every URL before it returns one, and the agent quarantines only on
the store's own refusal. A source leaves its node after any final error.

**Test.** `TestForeignResponseFailsOverToAnotherURL`, `TestSourceLeavesANodeAfterItsRefusal`, `TestBatchThatAProxyRefusesIsKept`.
