# The series of a former rule can keep a copy of an erased value

Status: limit

**Found by** the developers, in the code.

**Symptom.** After a `complete` erasure, a label keeps a short number, a respelled value or a part of a word, if its rule has been changed or deleted. It also keeps a capture of a `pattern` or `regexp` stage from expired logs.
An independent model tester showed that an annotation keeps a part too. Only labels are recorded, so annotations are not compared with the copies; that has no attempt yet.
An independent model reviewer showed in a unit test that a rule with a long range keeps its copy from expired metrics. Only the expiry of logs is reported; that has no attempt either.

**Cause.** [Finding a copy](recorded-label-keeps-unmatched-copy.md) needs both the rule and the row, and one of them no longer exists. `code="500"` is then the same data whether it was a CVV or a status.

**Attempts.** Masking such labels [destroyed unrelated ones](erasure-masks-unrelated-recorded-labels.md). Reporting them all would make every erasure `incomplete` after any change of a rule.

**Cost.** None: no attempt was kept.

**Test.** `TestShortNumberOfADeletedRuleIsReported` and `TestCopyFromExpiredMetricsIsMaskedOrReported`, expected failures.
