# Misnested OTLP JSON got a plain 200

Status: fixed

Found by an independent model tester. A record under `"logRecord": {…}`, directly in `scopeLogs` or `gauge`, inside
`scope`, or in a `gauge` followed by `"sum": {}` was neither stored nor reported.

**Cause.** Only an unknown array counted as misplaced records, since OTLP requires a receiver to ignore unknown fields.

**Fix.** In a container without its field of records, an unknown field also counts if it has a key of a record, such as
`timeUnixNano` or `body`, and so does such an array in its resource or scope. So does a metric's overridden type. The
protobuf form is unchanged, so retries across an upgrade keep their identity.

Protobuf had the same fault for a resource whose records are only in the deprecated field 1000. That is now one rejection.

**Remaining.** An unknown field beside the proper field of records is ignored, as the specification requires.

**Test.** `TestJSONRecordsUnderAnUnknownKeyAreReported`, `TestProtobufRecordsInAnUnknownFieldAreReported`.
