# `declare-lost` retired a running node with the last copies

Status: fixed

Found by an independent model tester. The node that received the command could not reach the named one.

**Cause.** One call of 1 s decided whether the node ran. Nothing checked last copies, and replicas were told to stop
waiting before the catalog could refuse.

**Fix.** Every reachable node first checks whether it reaches the named one, and whether its catalog would refuse. The
catalog's leader then waits for the node to be sealed as down, and refuses at its next heartbeat. If the node has a last
copy, the command describes that data and fails, unless `--abandon-data` is given.

**Cost.** The command takes up to 3.5 s longer after a stop or an election. A script that gives up data needs the flag.

**Test.** `TestRunningNodeIsNeitherDeclaredLostNorReplaced`, `TestLastCopiesAreGivenUpOnlyOnRequestAndFoundAgain`.
