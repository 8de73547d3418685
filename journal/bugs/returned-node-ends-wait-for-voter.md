# A returned machine ended the wait for a healthy voter

Status: fixed

Found by an independent model tester. After a power loss with one old disk, groups elected leaders that lacked
acknowledged batches.

**Cause.** A voter counted as lost if any other directory announced its name, as the rejected machine did under its new
identity.

**Fix.** The returned machine keeps its retired identity and exits, and a known duplicate announces no name. See [the
duplicate host name](duplicate-host-name-destroys-quorum.md).

**Test.** `TestDuplicateNeitherDisplacesANodeNorEndsTheWaitForIt`, `TestReturnedMachineExitsAndLeavesItsReplacement`.
