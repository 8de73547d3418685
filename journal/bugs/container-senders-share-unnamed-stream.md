# Container-only senders can share `@unnamed` in a cluster that ran 0.2.0

Status: fixed

A model developer found it while fixing
[the general case](senders-unnamed-stream-takes-other-sender.md). A numbered batch without `X-Source-Id` that names only
a container continues `@unnamed` if its own stream has not begun, because 0.2.0 put such senders there. If it has merely
overtaken its first batch, and another sender of the same session has reached the preceding sequence, it enters that stream.

**Fix.** The leader refuses such a batch if `@unnamed` began after the upgrade: its oldest record is over an hour later, and the batch index shows that
it never left the table. A stream of 0.2.0 that had only heartbeats then gets 503 from its second batch with records, as in 0.3.0.
The first version lacked that hour, and an independent model tester showed that it blocked a sender whose clock was ahead.

**Open** for a stream that can have begun under 0.2.0. That release recorded no container, so the batch is the same as the next one of that
stream's own sender. Refusing it would block that sender for ever.

**Test.** `TestOvertakingBatchOfAContainerStaysOutOfTheUnnamedStream`, whose second half is an expected failure. The first half fails without the refusal,
and the second without the hour.

**Failed attempt.** Deleting `continueUnnamedStream` removed the bug, but a numbered stream that began under 0.2.0 then got 503 for good.

**0.7.0** deletes `continueUnnamedStream` all the same, with an upgrade step: such a sender starts a new session. Both halves of the test now pass.
