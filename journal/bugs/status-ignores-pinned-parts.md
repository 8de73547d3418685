# The status ignored expired parts that a pin reads

Status: fixed

Found by an independent model tester. With both holders down it was safe and readable, and the pinned read got 503.

**Cause.** Only live parts were assessed.

**Fix.** Every part counts whose rows no other part has taken over.

**Test.** `TestAssess`.
