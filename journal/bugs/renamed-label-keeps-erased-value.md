# A label that a query has renamed keeps an erased value

Status: open

**Found by** the developers, in the code.

**Symptom.** A recorded series keeps a value after a `complete` erasure if `label_replace` has moved it to another label, or if a limited
pattern has selected it in a log line from which a rule extracts it.

**Cause.** Nothing records from which field the label of a result comes.

**Fix.** None was built. Masking every label that equals a collected value would also mask unrelated ones, such as `severity`.

**Test.** `TestLabelThatAQueryHasRenamedIsMasked`, an expected failure.
