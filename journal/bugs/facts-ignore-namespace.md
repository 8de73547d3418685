# A fact about a pod ended its namesake in another namespace

Status: fixed

**Found by** the developers.

**Symptom.** If two namespaces had a pod of one name, the deletion of one, or the exit of its container, could end the other while that was stalled.

**Cause.** The facts of kube-state-metrics had only the pod's name.

**Fix.** Facts and origins store a hash of their Kubernetes namespace. An origin without one gets the facts of all namespaces. Rejected: matching the parts of an instance's name, which has `service.namespace` instead if that is set.

**Cost.** 4 to 5 bytes for each such fact and origin, from cluster version 6. A view has two entries for each such name. Equal names and namespaces in two clusters of one tenant still share their facts.

**Test.** `TestFactSelectsOnlyThePodOfItsNamespace`, whose first case failed without the fix, and `TestNamespacesOfFactsAndOrigins`.
