# A returned part of release 0.4.0 doubled resent forwarded logs

Status: fixed

**Found by** an independent model tester (`older_decoding_resend_doubles_returned_part`).

**Symptom.** 0.4.0 stored logs whose resource names no service. After the upgrade their object was lost, they were resent, and the object returned: 20 rows for 10. Parts of 0.5.0 are not affected.

**Cause.** The resend is stored under the service that its records name, and the old rows have `unknown_service`. A resend searches under each older decoding of its payload, but the
[comparison at a return](accepted-loss-returns-after-resend.md) has only rows.

**Fix.** That comparison ignores the service, version and host of an origin, which the decoder derives from the rest of the row. It compares rows of an unknown service with those of every service.

**Remaining.** If a mask also differs between the two rows, their services must be equal.

**Cost.** For blocks with an unknown service, a return reads the times and origins of all later blocks of those times. After a resend without times, such a part also stays omitted beside a masked row of another service.

**Test.** `TestPartReturnsWithoutResentRowsThatAnOlderReleaseHasDecoded` failed without the fix. The tester's script passes with the real 0.4.0.
