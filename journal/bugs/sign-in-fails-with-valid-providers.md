# Sign-in failed with three valid provider settings

Status: fixed

**Found by** an independent model tester (`public_reports_0_5_0`).

**Symptom.** A renewal without an ID token ended the session. `login` failed if the client required PKCE. Groups that only UserInfo had gave a 403 with `groups=[]`.

**Cause.** A renewal needed an ID token, the device grant sent no challenge, and UserInfo is not read.

**Fix.** A renewal falls back to an access token that the API accepts; the command line does so only after its ID token has expired. The device grant sends a challenge.
UserInfo stays unread, because any node must authorize a request from its token alone. The refusal now names that cause.

**Cost.** The device grant sends a PKCE challenge to every provider.

**Test.** `TestRenewalWithoutIDTokenChecksTheAccessToken`, `TestRenewalWithoutIDTokenUsesTheAccessTokenAfterTheExpiry`, `TestCommandLineLogin`, `TestAbsentGroupsClaimIsNamed`.
