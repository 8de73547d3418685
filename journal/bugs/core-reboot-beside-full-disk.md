# The wait for a voter with a full disk named two remedies that did not apply

Status: fixed

**Found by** an independent model tester.

**Symptom.** After one node rebooted, the cluster waited for a running node whose disk was full. The error said to start that node or to
declare it lost, which it refused.

**Cause.** A voter that cannot record the boot of a peer refuses its query, which looks like an unreachable node.

**Fix.** The error also says to make the disk writable. The wait itself is needed, because the voter must remember the boot.

**Test.** `TestEveryInterfaceNamesTheAwaitedVoter`.
