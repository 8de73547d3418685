# An old clone of a running node made it delete intact files

Status: fixed

**Found by** an independent model tester.

**Symptom.** A VM clone with the node's old directory and its advertised address booted for 10 s. The running node deleted all its newer
files, and with another machine lost meanwhile, their rows were gone.

**Cause.** Only Raft messages need a verified boot. The clone registered under the node's ID, compared its old disk with the catalog, and
removed the copies that it lacked.

**Fix.** A node compares its files with the catalog, and runs its mover, only once a peer has answered a poll, which needs the verification
of its boot.

A tester then found that a new node took the first stamp of a peer unverified. If that came from the clone, it made the intact original discard its state.
A first stamp is now fetched from the peer's address, like any new boot's. Dropping Raft messages until then lost a new group's first
election, so only polls and queries wait.

**Test.** `TestFirstStampComesFromTheAddressOfItsNode`, `TestCloneWithTheAddressOfARunningNodeRemovesNoCopy`.
