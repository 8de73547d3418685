# Nodes without an old pod were blamed when all pods were full

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** After a rollout added a memory limit, all 6 pods reached it. In cAdvisor's series, the cause was the three nodes that had had no old pod.
- **Cause.** A kubelet was one instance, so the larger use of its old pod was the baseline of its new one, which seemed not to have risen.
- **Fix.** For a saturated resource, the pods that an instance no longer reports on are not its baseline.
- **Test.** `TestThePodsThatANodeHadAreNoBaselineOfItsNewOnes`, seen failing. One full pod is its opposite.
- **Cost.** The comparison of instances also groups by the labels of pods.
