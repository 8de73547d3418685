# An uppercase word of a message is its level

Status: limit

**Found by** an independent model tester (`investigation_level_word_in_message`). 0.5.0 has it too.

**Symptom.** 30% of the logs of a healthy service became `sent SMS ALERT to customer`, without a severity. They were a cause, at 0.98.

**Cause.** A level in uppercase counts anywhere among the first 8 words of a body, because a time, host, thread or logger can precede it.

**Fix.** From decoder version 5, such a word belongs to the message if two plain words and no time precede it. The tester's case is `no_anomaly` on real processes.

**Limit.** `sent ALERT to customer` has the form of `billing ALERT disk full`, and after a time `sent SMS ALERT` has that of a host, a program and a level. No rule on one line can tell them apart, and ignoring both would hide errors.

**Failed attempt.** A limit of two plain words after a time lost the levels of real headers, such as `12:00:00 UTC web payments ERROR`, as an independent model tester found.

**Cost.** A header without a time and with two bare columns, such as `host billing ERROR`, no longer gives a level.

**Test.** `TestAnUppercaseWordOfASentenceIsNoLevel`, whose main case was an expected failure. `TestKnownBugAnUppercaseWordAmongTheFirstOfAMessageIsItsLevel` has the rest.
