# The replacement of a closed pod retired a stalled host

Status: fixed

**Found by** an independent model tester.

**Symptom.** A pod ended with a closure or a staleness marker, and was replaced. Another host stalled a minute later, and was `retired` without a gap.

**Cause.** The instance that stopped last chose its successor first, and a closed one needs none.

**Fix.** An instance that has ended on evidence first takes one that started within 2 minutes of its end. Jobs of under 5 minutes take none, because a
frequent one would take every real replacement.

**Cost.** If a crashed instance is replaced within 2 minutes of the closure of another that is not, it needs the evidence of a scale-down.

**Test.** `TestReplacementOfAClosedInstanceSucceedsNoOther`.
