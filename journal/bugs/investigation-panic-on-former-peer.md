# A peer that was last called hours ago made fleet-wide investigations panic

Status: fixed

**Found by** an independent model tester (`investigation_panic_on_former_peer`).

**Symptom.** During an incident, each fleet-wide investigation failed on every node with 503 "index out of range", if a service had called a peer
5 or 20 hours earlier and not since.

**Cause.** The call graph stored positions in the peers of each service's findings. The details replace those findings with ones of a shorter
timeline, which have fewer peers. A position that stayed in range named another peer.

**Fix.** The graph refers to the peer of the screen itself. A search for other stored positions found one: the weak symptoms that `gaps` can state
were pointers into a slice that `SelectSymptoms` compacts afterwards, so the gap could describe another symptom. They are now copies.

**Cost.** None known; not measured.

**Test.** `TestAnalyzeFindsTheCauseInRandomTopologiesAndHistories`, which panicked before the fix. The weak symptoms have no test of their own.
