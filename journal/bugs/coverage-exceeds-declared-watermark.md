# Logs counted as covered beyond their watermark, or by another sender's

Status: fixed

Found by an independent model tester. A new service's first metric covered its spooled logs. One process's `X-Watermark`
covered another sender on its host.

**Cause.** A stream covered up to the first record of any signal. Senders without `X-Source-Id` share their host's
stream.

**Fix.** A stream covers only its watermark. Before it proposes a batch without a source or a sequence, the leader
reduces its watermark to a cap on its own origins, and moves it out of a stream that another sender has declared. A
stream that 0.3.0 let such a sender declare continues.

**Cost.** Such a sender's windows are complete 1 to 2 minutes later, unless it states its source.

**Test.** `TestCoverageNeverExceedsADeclaredWatermark`, `TestAnonymousBatchSpeaksOnlyForItself`.
