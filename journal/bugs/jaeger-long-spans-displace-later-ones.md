# Long spans filled a Jaeger search

Status: fixed

A lead of an independent model tester. A search of a past range with `limit=20` returned only long spans, although 30 short
ones had started later.

**Cause.** Matches are ordered by their end, and the [search for long spans](jaeger-omits-long-and-delayed-spans.md) ran first.

**Fix.** It runs last, and only fills the rest of the limit.

**Test.** `TestSpanConventions`.
