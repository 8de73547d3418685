# A keys file that was empty and then invalid refused every request

Status: fixed

Found by an independent model tester. `generate > keys.yaml` with invalid output gave 503 to all requests, although an
invalid file should keep the previous keys.

**Cause.** The empty version in between discarded them.

**Fix.** An invalid file restores the keys from before an empty one, unless that is over a minute old, and so a
deliberate deletion of all keys.

**Test.** `TestInvalidFileKeepsTheKeysFromBeforeItsRewrite`.
