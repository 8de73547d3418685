# A node that missed the move of the cold tier wrote to the old location

Status: fixed

**Found by** an independent model tester.

**Symptom.** Its objects were committed, and no other node could read them. The status had no problem.

**Cause.** The old location keeps the cluster's marker. The survey of the other nodes let a tie pass, omitted nodes that were down, and did
not compare hosts.

**Fix.** While the nodes differ, a location needs more nodes than all others together, counting silent ones against it. Nodes with the same
path and different hosts compare their stores by a random marker. That also replaces the election of a node that writes the first marker.

**Cost.** With different host names, a node's first object after a start waits for the store's visibility delay.

The first version wrote its markers once, so an emptied bucket made all nodes differ. A failed check now writes them again. It also let a minority that started
first confirm its location for good. A node now writes no part until a majority of all members has confirmed its location. Exempting lost nodes
only moved the fault by 30 s, and holding back probes and backups too reported false problems.

**Test.** `TestMinorityThatStartsFirstStoresNoObject`, `TestNodeMarkersAreWrittenAgainAfterTheirLoss`, `TestNodeThatMissesTheMoveOfTheColdTierStoresNoObject`.
