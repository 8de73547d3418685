# `admin compact` did not wait for the move of a late output

Status: fixed

Found by an independent model tester. It was a lead from reading: in a bucket outage, the command could succeed with old
rows still warm.

**Cause.** Its last phase selected parts by ID, so it omitted the output of a merge that committed meanwhile.

**Fix.** It selects them by their rows' epochs, as the phase before it does.

**Test.** `TestCompactionWaitsForTheMoveOfALaterOutput` checks the selection, not the race.
