# Two machines with one host name destroyed the catalog

Status: fixed

Found by an independent model tester. A replaced machine booted again with the same `--name` and `--advertise-host`. It
and its replacement retired each other several times a second, until a group had lost its majority, with two nodes
intact.

**Cause.** A registration retired a running node if the addresses were equal. The retired node took a new identity at
once and registered again. A group also promoted a fourth voter before it removed the retired one.

**Fix.** The catalog's leader checks every command that retires a node: the node must be silent and sealed as down, and
the sound nodes must keep a majority of each group and a copy of each part. From cluster version 4 the state machine
repeats what it can check. The catalog's own voters stay out of the replicated state, because the leader knows them
exactly, also before `finalize-upgrade`. A retired directory exits unchanged while another has its name. An empty one
that sees another run under its name for 10 s records that it is a duplicate, and joins only under a free name. Letting
a retired directory take the name from a node that is down at the same address was rejected: after a power loss, both
machines boot together.

**Cost.** A replacement at the same address waits 3.5 s longer. One that was started over 10 s before its predecessor
stopped needs `declare-lost`. A disk image from before a node's last change of identity exits, and must be emptied. An
empty directory that first starts while the node of its name is down still replaces it, since that is how a node is
replaced.

**Test.** `TestReturnedMachineExitsAndLeavesItsReplacement`, `TestDuplicateNeitherDisplacesANodeNorEndsTheWaitForIt`,
`TestRunningNodeIsNeitherDeclaredLostNorReplaced`, `TestStateMachineRetiresNoRunningOrNeededNode`.
