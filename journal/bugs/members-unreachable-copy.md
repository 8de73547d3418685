# An unreachable copy of a directory and its node registered in turn

Status: fixed

**Found by** an independent model tester.

**Symptom.** The cluster never reached the copy, so it never rejected it. Each process registered 300 times in 60 s, and the status called
the intact node unreachable.

**Cause.** Both processes restored their registration at once.

**Fix.** A process that no peer has reached since its start waits between registrations as long as it takes to recognize a duplicate. It
cannot give up, because it may be the original.

**Test.** `TestUnreachedCopyOfADirectoryDelaysItsNextRegistration`.
