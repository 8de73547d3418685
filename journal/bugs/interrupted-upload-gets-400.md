# An interrupted upload got a permanent 400

Status: fixed

An independent model tester found this by reading. A proxy that half-closes a connection could make a Collector drop
its batch.

**Cause.** Every failed read of a body, apart from a timeout, counted as the sender's mistake.

**Fix.** A network error or an early end of the connection gets 503.

**Test.** `TestBodyShorterThanContentLengthIsRefused`, which had expected 400.
