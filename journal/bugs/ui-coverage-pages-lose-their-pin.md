# The pages of Coverage lost or leaked their snapshot

Status: fixed

**Found by** an independent model tester.

**Symptom.** First page showed other rows and ended the snapshot of the later pages. A closed tab left a pin of 2 hours.

**Cause.** Only the cursors named the pin, so the first page replaced it. Nothing released the last one.

**Fix.** The links and the history have the pin, and the page releases it when it is left. A browser that crashes still leaves it.

**Test.** `TestCoveragePagesShowOnePinnedSnapshot`, seen to fail.

**Cost.** A reload of a later page now says that its snapshot has ended.
