# A token stayed valid after a sign-out

Status: fixed

**Found by** a review of the documents.

**Symptom.** A copy of a user's token was accepted until a minute after its expiry.

**Cause.** A sign-out deleted the cookies and revoked only the refresh token.

**Fix.** The catalog keeps the digest of the token's claims until it expires, and every node refuses it. `epochstore logout` sends its token for that.
Tokens that a renewal has replaced stay valid until they expire: refusing all of a subject would also end the user's other sessions, and Grafana's. A change of groups is known only to the provider.

**Cost.** A sign-out is a commit of the catalog, and needs a finalized upgrade. If that fails, it still deletes the tokens, and says so. The limit is 10,000 unexpired tokens.

**Test.** `TestSignOutRevokesItsTokenOnEveryNode` and `TestCommandLineLogin`, which failed without the fix, and `TestRevokedTokensAreKeptUntilTheyExpire`.
