# A returned part of release 0.4.0 doubles resent forwarded logs

Status: open

**Found by** an independent model tester (`older_decoding_resend_doubles_returned_part`).

**Symptom.** 0.4.0 stored logs whose resource names no service. After the upgrade their object was lost, they were resent, and the object returned: 20 rows for 10. Parts of 0.5.0 are not affected.

**Cause.** The resend is stored under the service that its records name, and the old rows have `unknown_service`. A resend searches under each older decoding of its payload, but the
[comparison at a return](accepted-loss-returns-after-resend.md) has only rows.

**No fix was attempted.** The returned rows could be exported as OTLP and decoded again, or the resend could mark the part like one without times, so that it stays omitted.

**Test.** `TestPartReturnsWithoutResentRowsThatAnOlderReleaseHasDecoded` is expected to fail.
