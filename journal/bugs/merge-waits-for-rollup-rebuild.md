# A large merge and a rollup rebuild could wait for each other

Status: fixed

**Found by** an independent model tester, from reading; a unit test confirmed it, and no cluster showed it.

**Symptom.** Neither proceeds until one of them times out.

**Cause.** A merge that runs alone holds the whole queue for working memory, and waits until its class has no other reservation. A rebuild holds such
a reservation while it waits in that queue, possibly on another node.

**Fix.** Background work that has its turn waits at most 15 s for other reservations, and then proceeds and counts its memory.

**Cost.** The class can then exceed its limit by what the others hold.

**Tests.** `TestWorkThatRunsAloneDoesNotWaitForAHolderInItsQueue`.
