# An object that returns after its accepted loss doubles resent rows

Status: open

**Found by** an independent model tester.

**Symptom.** Records that were resent after `accept-missing-objects` exist twice if the operator then puts their object back.

**Cause.** The key deletes no part from the catalog.

**Fix.** None. It needs a catalog command that deletes such a part, also from a manifest file, and states the gap. Refusing the resend for good would stop its
stream with no remedy, and answering `duplicate` would be false.

**Test.** `TestRowsOfAnAcceptedLossDoNotReturn`, an expected failure.
