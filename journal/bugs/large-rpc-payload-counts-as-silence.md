# Healthy peers counted as silent during large responses

Status: fixed

**Found by** an independent model tester.

**Symptom.** `TestScanContinuesAfterAFullResponse` failed under the race detector on a busy machine, with "no response within peer_timeout".

**Cause.** A frame was copied and checksummed under the lock that keepalives need, and one blocked connection delayed the keepalives of all.
The caller also counted the time of its own allocation and checksum as the peer's silence.

**Fix.** A large frame is encoded before the lock is taken, and a large response is written without a copy. A tick is silent only while the
caller waits in a read.

**Test.** `TestPeerIsNotSilentWhileThisNodeDoesNotRead`, `TestSmallAndLargeFramesKeepTheirOrder`.
