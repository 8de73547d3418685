# One disk that was emptied twice stopped a group for ever

Status: fixed

Found by an independent model tester. The second loss came just after the node's new replica had been promoted.

**Cause.** The group had four voters, of which two were lost identities of one machine, and a quorum of three.

**Fix.** A voter whose disk is known to be lost is removed before its replacement is promoted. One that is only down
still leaves last, because it can return.

**Test.** `TestLostVoterLeavesBeforeItsReplacementIsPromoted`.
