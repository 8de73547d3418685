# A node that was declared lost made a survivor discard its state

Status: fixed

**Found by** a rerun of an independent model tester's script.

**Symptom.** `declared_lost_node_deletes_only_copy` lost the catalog in 5 of 13 runs. After `declare-lost`, the groups continued on a
restored disk. The lost node returned and exited as it should, but the node with the restored disk set its data aside, which left one voter.

**Cause.** The returned node still had a stamp of that disk's newer state, and every witness could stop a node.

**Fix.** A node ignores the stamp of a witness that the catalog has retired. A declaration that is not yet committed does not count.

**Test.** `TestRetiredWitnessStopsNoNodeThatContinuedWithoutIt`.
