# A request got 200 although some of it was ignored

Status: fixed

Found by an independent model tester. JSON Lines with a line of another signal, or with a misspelled root key, and a
body with two zlib streams, stored half of their records. JSON with `instrumentation_library_logs` stored nothing. None
of the responses said so.

**Cause.** An unknown root key was an error only if the whole body converted to nothing, only the camelCase spelling of
the old key was known, and bytes after a zlib stream were not read.

**Fix.** One rule covers every container of records: if it lacks its own key for them and has an unknown one with
content, the root gets 400 and an inner one counts as a rejected record. The same holds for a protobuf request with only
unknown fields, and a metric of an unknown type. Bytes after a zlib stream, and a second message of a gRPC call, get
400. A replay still ignores such bytes, because 0.3.0 logged them.

**Cost.** At first, such an inner key [changed the identity of its batch](senders-json-retry-across-upgrade.md).

**Test.** `TestJSONRecordsUnderAnUnknownKeyAreReported`, `TestProtobufRecordsInAnUnknownFieldAreReported`,
`TestNoCompressedStreamIsIgnored`, `TestSecondMessageOfAUnaryCallIsRefused`.
