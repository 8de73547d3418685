# Small differences from Loki and Jaeger

Status: fixed

**Found by** an independent model tester, and by reading those programs' source. Neither was run for the fix.

| Symptom | Fix | Test, seen failing without it |
|---|---|---|
| `alignLeft` and `alignRight` with a negative width returned nothing. | From `finalize-upgrade`, they return the text. | `TestScripts` |
| `logfmt` left every escape of a value that had `\'`. | From `finalize-upgrade`, it is an apostrophe. | `TestScripts` |
| A span with a link to its parent had two references to it. | It has one. It stays `CHILD_OF`, where Jaeger takes the link's type. | `TestSpanConventions` |

Not changed: a 64-bit trace ID has 32 digits, which name the same ID.
