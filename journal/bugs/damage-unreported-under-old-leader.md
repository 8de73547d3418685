# A node with a damaged log reported safe under a catalog leader of 0.3.0

Status: fixed

**Found by** an independent model tester.

**Symptom.** In the middle of an upgrade, a node had found a log segment missing, and the status had no problem.

**Cause.** Failures travelled only in the leader's observations, which 0.3.0 does not send.

**Fix.** The status also asks each node directly. The node's repair still starts only once the catalog's leader is upgraded; until then it
serves from memory.

**Test.** `TestAssess`.

The first version also asked the Raft host, and `TestRandomFaults` showed a panic when the call arrived before the host was open.
