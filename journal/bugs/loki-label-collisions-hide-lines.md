# LogQL label collisions hid lines

Status: fixed

**Found by** an independent model tester.

**Symptom.** A parser replaced a log attribute or the trace ID. An attribute `trace_id` was renamed although the record had no trace ID. Of
`http.route` and `http_route`, one vanished.

**Cause.** Three places each had a partial rule for collisions.

**Fix.** `findUnusedName` is the one rule: a name gets `_extracted` while the line has it. A metric query with a parser and without `by`
reads all attributes to find collisions.

Cost: `| trace_id="..."` no longer uses the trace ID index of parts, since an attribute can hold the ID. It reads the column instead. Three
older tests expected the old names, and now expect those of Loki.

**Test.** `TestScripts/labels.txt`.
