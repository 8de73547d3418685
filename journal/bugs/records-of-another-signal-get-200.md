# Protobuf records of another signal got a plain 200

Status: fixed

A lead of an independent model tester, confirmed by a test. The three export requests have the same field numbers down to
their records. Metrics that were posted to `/v1/logs` became logs with only unknown fields, and logs without a text body
that were posted to `/v1/metrics` vanished. So did records in an unknown field other than 1000.

**Fix.** A new request gets 400 if each of its records has a field that only another signal has. A metric without a name
and points counts as one rejected record, and so does a resource or scope that has an unknown field but no records.
Entries that are already in the log keep their rows.

**Not changed.** An unknown field beside the records of a request, a resource group or a scope group is not kept, as in 0.3.0.
No OTLP release has one, except for the copy of the records in field 1000.

**Tests.** `TestRecordsOfAnotherSignalAreNeitherStoredNorIgnored`, `TestProtobufRecordsInAnUnknownFieldAreReported`,
`TestLogEntryWithRecordsOfAnotherSignalKeepsItsRows`.
