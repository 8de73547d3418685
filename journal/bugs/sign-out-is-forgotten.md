# A sign-out revoked nothing on a restarted node, and a restore forgot it

Status: fixed

**Found by** an independent model tester, before the release.

**Symptom.** While the provider was down, a sign-out on a restarted node got 200, and its token still read on the others. After `admin restore`, every signed-out token was valid again.

**Cause.** That node lacked the keys to verify the token, and only logged the failure. Backups lacked the revoked tokens.

**Fix.** Such a node passes the token to its peers. A sign-out that has revoked nothing gets 503, also in the audit. Backups have the tokens, and a restore or a recovery adds them.
Those since the last backup are [still forgotten](revoked-token-works-without-catalog.md).

**Cost.** Up to 500 KB in a backup. A sign-out through the peers has no principal in the audit.

**Test.** `TestNodeWithoutTheKeysOfTheProviderRevokesATokenOnItsPeers` and `TestRestoreAndRecoveryKeepTheRevokedTokensOfABackup`, which failed without the fix.
