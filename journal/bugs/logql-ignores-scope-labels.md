# A LogQL filter on a scope's version or attribute found no line

Status: fixed

**Found by** an independent model tester.

**Symptom.** `| scope_version="1.2"` returned 200 without lines.

**Cause.** Of the instrumentation scope, only the name was a label.

**Fix.** From cluster version 6, its version and attributes are structured metadata. An attribute of the record keeps its name.

**Cost.** The entries of a log query have these labels too.

**Test.** `TestScripts` with `testdata/scopes.txt`.
