# A refused recovery left markers that later stopped healthy nodes

Status: fixed

**Found by** an independent model tester (`refused_recovery_leaves_fence`).

**Symptom.** Two nodes returned during `admin recover`, which was refused. At the next restart of the third node, both exited as given up.

**Cause.** Nothing deleted their `fenced-` markers.

**Fix.** The writer of backups deletes a member's marker once it has outlasted 15 s with all members up, which cannot be after a recovery. That also covers a
killed coordinator. It takes two backups, so the markers still apply for up to about a minute; the exit message names the remedy.

**Cost.** None known; not measured.

**Test.** `TestFenceOfARefusedRecoveryIsDeletedOnceAllMembersAreUp`.
