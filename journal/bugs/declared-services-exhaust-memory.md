# One coverage read took twice a node's memory

Status: fixed

Found by an independent model tester. A gateway with watermarks had 4,000 services and sent 500 batches a second.
Listing one service's origins took over 2 GiB.

**Cause.** The change log encoded a declaration for every service for every batch.

**Fix.** It keeps 64 bytes for each batch, and encodes only each stream's last state in the requested range.

**Cost.** None measured.

**Test.** `TestChangesHaveOneDeclarationForEachCut`.
