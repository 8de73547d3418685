# Nodes never found the catalog through a seed without it

Status: fixed

Found by an independent model tester. All addresses had changed, and `--join` named a warm node.

**Cause.** The search for the leader ignored announced addresses.

**Fix.** It includes them, and the leader keeps announcing itself while a member is down.

**Test.** `TestClusterFormsAtNewAddressesThroughASeedWithoutTheCatalog`.
