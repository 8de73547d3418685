# A JSON retry across the upgrade was stored twice or got 409

Status: fixed

Found by an independent model tester. The request had a valid gauge and a metric of an unknown type.

**Cause.** The [report of records under unknown keys](acknowledged-request-partly-ignored.md) was a rejected record
in the converted protobuf, whose digest identifies the batch. Release 0.3.0 had converted the request without it.

**Fix.** The conversion returns these records beside the protobuf, which again equals that of 0.3.0. The receiving node
adds them to the response, also of a duplicate.

The agent converts in the same way: `TestJSONRecordsUnderAnUnknownKeyAreReportedButDoNotChangeTheDigest`.
**Test.** `TestJSONRecordsUnderAnUnknownKeyDoNotChangeTheBatchIdentity`, `TestUnreadJSONRecordsAreAddedToTheResult`.
