# The agent deleted batches when a proxy redirected to a page

Status: fixed

**Found by** an independent model tester.

**Symptom.** A proxy answered 302 for 5 s. 50 of 100 acknowledged records were lost without a log line.

**Cause.** The client followed the redirect with a GET, and took any 2xx as an acknowledgement.

**Fix.** The client follows only redirects that keep the method. A batch needs `X-Batch-Status`, and no other call accepts a page. Anything
else is a foreign response, which confirms and refuses nothing.

**Test.** `TestForeignResponseConfirmsNothing`, `TestRedirectThatKeepsTheBodyIsFollowed`.
