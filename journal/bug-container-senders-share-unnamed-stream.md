# Container-only senders can share `@unnamed` in a cluster that ran 0.2.0

Open. A model developer found it while fixing
[the general case](bug-senders-unnamed-stream-takes-other-sender.md). A numbered batch without `X-Source-Id` that names only
a container continues `@unnamed` if its own stream has not begun, because 0.2.0 put such senders there. If it has merely
overtaken its first batch, and another sender of the same session has reached the preceding sequence, it enters that stream.

**Rejected.** Without the rule, the senders that began under 0.2.0 get 503 for ever. Limiting it to streams that began
before the upgrade needs their start, which the table lacks. Their oldest record time is no substitute: a stream that was
idle and forgotten resumes with a new one, and would then be blocked.

**Test.** `TestOvertakingBatchOfAContainerStaysOutOfTheUnnamedStream`, an expected failure.
