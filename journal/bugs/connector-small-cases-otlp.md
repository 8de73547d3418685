# Exemplars were missed, and exports lost unknown fields

Status: fixed

Found by an independent model tester. A remote write exemplar was not found by a range that began after the first sample
of its series. Exports lacked the unknown fields of `Status`, `KeyValue` and `Gauge`.

**Cause.** The first sample took all exemplars, but a query reads only the rows up to 5 minutes after one. Those three
messages become columns, and nothing kept their other fields.

**Fix.** In decoder version 3, a sample takes only the exemplars of the preceding 5 minutes, and the others get rows of
their own. Unknown fields of those messages and of `AnyValue` join the record's extra fields.

**Cost.** It applies from cluster version 4, and not to stored rows. Unknown fields outside resources, scopes and
metrics or records are still not kept; [the manual](../../docs/protocols.md#what-is-stored) says so.

**Test.** `TestExemplarIsInARowAtOrShortlyAfterItsTime`, `TestUnknownFieldsOfNestedMessagesAreExported`.
