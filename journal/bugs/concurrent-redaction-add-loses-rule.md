# Two simultaneous additions lost a redaction rule

Status: fixed

**Found by** an independent model tester.

**Symptom.** Two `admin redaction add` commands exited with 0, and one rule was missing in 19 of 40 attempts.

**Cause.** The command read the list and replaced it, and the catalog compared no revision.

**Fix.** The catalog command has an expected revision, and the client repeats its edit after a conflict. Equal rules pass, so that a request can be repeated.
The revision is a URL parameter, because programs that send back an old response would otherwise get 409. Before `finalize-upgrade`, the
receiving node compares it, which leaves a race of one commit.

**Cost.** The API has the parameter `expected_revision`, and the catalog command a field of cluster version 6. A conflict makes the client read and write again.

**Test.** `TestOneOfConcurrentChangesOfARevisionSucceeds`, `TestSimultaneousCommandsKeepEveryRule`.
