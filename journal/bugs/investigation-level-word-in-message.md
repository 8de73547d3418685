# An uppercase word of a message is its level

Status: open

**Found by** an independent model tester (`investigation_level_word_in_message`). 0.5.0 has it too.

**Symptom.** 30% of the logs of a healthy service became `sent SMS ALERT to customer`, without a severity. They were a cause, at 0.98.

**Cause.** A level in uppercase counts anywhere among the first 8 words of a body, because a time, host, thread or logger can precede it.

**Fix.** None was tried. It needs a decoder version, and a rule that tells such a prefix from the words of a message.

**Cost.** None.

**Test.** `TestKnownBugAnUppercaseWordOfAMessageIsItsLevel` has the expected failure.
