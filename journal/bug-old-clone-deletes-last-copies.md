# An old clone of a running node made it delete intact files

**Found by** an independent model tester.

**Symptom.** A VM clone with the node's old directory and its advertised address booted for 10 s. The running node deleted all its newer
files, and with another machine lost meanwhile, their rows were gone.

**Cause.** Only Raft messages need a verified boot. The clone registered under the node's ID, compared its old disk with the catalog, and
removed the copies that it lacked.

**Fix.** A node compares its files with the catalog, and runs its mover, only once a peer has answered a poll, which needs the verification
of its boot.

**Test.** `TestCloneWithTheAddressOfARunningNodeRemovesNoCopy`.
