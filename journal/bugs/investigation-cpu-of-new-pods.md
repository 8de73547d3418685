# Some nodes are blamed if all new pods exhaust their CPU

Status: open

- **Found by** an independent model tester (`investigation_cpu_of_new_pods`). 0.5.0 was not run.
- **Symptom.** After a rollout 400 s ago, all pods were at their CPU limit. In 3 of 6 runs, the cause was some of their nodes, at 0.88. Memory and earlier rollouts were right.
- **Cause.** Probably `computeTotalLevel`: it divides the increase of a counter by the whole window, so a pod that began later seems less busy.
- **Attempts.** None.
- **Test.** `TestKnownBugSomeNodesAreBlamedIfAllNewPodsExhaustTheirCPU` is the expected failure.
- **Cost.** None: nothing was changed.
