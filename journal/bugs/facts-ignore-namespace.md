# A fact about a pod ends its namesake in another namespace

Status: open

**Found by** the developers.

**Symptom.** If two namespaces have a pod of one name, the deletion of one can end the other while that is stalled.

**Cause.** The facts of kube-state-metrics have only the pod's name, because an instance's name need not have its namespace.

**Fix.** None was tried.

**Test.** `TestFactAboutAPodOfAnotherNamespaceEndsNothing` is expected to fail.
