# An empty setting disabled keys or the cold tier

Status: fixed

**Found by** an independent model tester.

**Symptom.** With an empty `keys_file:`, a loopback node started without authentication; likewise `url:`. A missing space after
`secret_access_key:` put the secret in the error.

**Cause.** Only numbers and durations were checked, and an unknown key was quoted whole.

**Fix.** Every empty text value stops the start. An unknown key is quoted only up to its first separator.

**Test.** `TestInvalidFileNamesTheCause`.
