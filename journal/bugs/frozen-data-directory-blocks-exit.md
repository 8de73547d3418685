# A node with a frozen data directory cannot exit

Status: limit

**Found by** an independent model tester (`shutdown_with_stalled_disk`).

**Symptom.** While the file system of its data directory is frozen, a node does not exit.

**Why no fix is possible.** A thread that writes to a frozen file system sleeps uninterruptibly in the kernel, and a process ends only with its last thread. `SIGKILL` has the same wait. A node cannot know of the freeze before a write.

**Cost.** None. The other nodes take over its groups.

**Test.** None, because a freeze needs privileges.
