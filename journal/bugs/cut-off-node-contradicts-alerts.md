# A cut-off node resolved firing alerts, and fired resolved ones

Status: fixed

**Found by** an independent model tester. 0.5.0 has it too.

**Symptom.** The former owner of a group still reached Alertmanager. One firing gave 7 notifications in 200 s, and a resolved alert paged each minute.

**Cause.** The node repeated its last state for an hour, and Alertmanager keeps the last that it gets.

**Fix.** A node without a read lease repeats no resolution, and only the firings that each Alertmanager still lists. Sending nothing was rejected: without a quorum
no node takes over, and all alerts would resolve after 4 minutes.

**Cost.** One GET for each group and minute on such a node. An Alertmanager that restarts meanwhile gets the alerts only from the next owner. A receiver that answers no GET
gets all firings, as before. A transition that the node had not yet delivered is still sent once, and the new owner corrects it within a minute.

**Test.** `TestNodeWithoutTheCatalogContradictsNoOtherOwner`, seen failing.
