# `dev` announced writes that it refused

Status: fixed

**Found by** an independent model tester.

**Symptom.** With a slow or absent bucket, `dev` wrote `cluster.json` while batches got 503.

**Cause.** It did not wait for the end of the wait for a restore.

**Fix.** It waits for `health.writable`, and prints the URL and the critical problems after 2 s.

**Cost.** `dev` waits without a timeout while its cluster refuses writes.

**Test.** `TestDevClusterIsNotDescribedWhileItRefusesWrites`.
