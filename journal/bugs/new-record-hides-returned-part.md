# One new record hid a returned part for good

Status: fixed

**Found by** an independent model tester (`new_record_hides_returned_part`). It was never released.

**Symptom.** After a restore from a bucket that lacked objects, another host sent one new record with a time and service of a missing part. The objects then arrived, but 1 of 601 rows was readable.
The status named no problem, and no command brought the part back.

**Cause.** Each search that missed a row made the absence final, also for a batch that merely could be a resend. Nothing looked up the object of a final absence again.

**Fix.** A part [returns without its resent rows](accepted-loss-returns-after-resend.md), and only records without a time make an absence final. The planner also looks up the objects of final absences, and reports
those that exist as `object_omitted`. The key `accept-duplicate-records` returns them.

**Cost.** The planner lists one more key every 5 s while an object is omitted.

**Test.** `TestPartReturnsWithoutItsResentRows` has a new row. `TestOmittedObjectIsReportedUntilDuplicatesAreAccepted` failed without the report.
