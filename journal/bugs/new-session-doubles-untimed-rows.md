# A resend in a new session doubled records without a time

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a restore, a batch of two lines with a time and two without became 6 rows.

**Cause.** The lines without a time were searched for at the new receive time.

**Fix.** Once the other rows identify the batch, those lines are not stored, and are reported as rejected if they can be missing.

**Cost.** Lines without a time can be reported as rejected although they are stored, and are not stored if they are missing.

**Test.** `TestResendsStoreEachRecordOnce`.
