# A returned machine retired the last copies of its replacement

Status: fixed

Found by an independent model tester. It took the name while the replacement restarted and the other warm machine was
lost.

**Cause.** It waited for the name, and a registration checked no last copy.

**Fix.** It exits, and a registration is refused unless sound nodes have a copy of each of the predecessor's parts. See
[the duplicate host name](duplicate-host-name-destroys-quorum.md).

**Test.** `TestReturnedMachineExitsAndLeavesItsReplacement`, `TestLastCopiesAreGivenUpOnlyOnRequestAndFoundAgain`.
