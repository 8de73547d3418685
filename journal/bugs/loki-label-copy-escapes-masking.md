# The copy of a Loki label escaped its rule

Status: fixed

**Found by** an independent model tester (`loki_label_copy_escapes_masking`).

**Symptom.** `--attribute hostname` left the value in `host` and `resource.host.name`.

**Cause.** The store copies labels to resource attributes before masking.

**Fix.** `withCopiedKeys` makes a rule select the label and its copy, in both directions. An erasure then reports the sender's name as remaining, as
it now does for `job` and `instance` of metrics.

**Cost.** A rule masks both keys, and an erasure that matches the sender's name ends `incomplete`.

**Test.** `TestCopyOfALokiLabelIsMaskedWithIt`.
