# An attribute rule left part of a value

Status: fixed

**Found by** an independent model tester.

**Symptom.** logfmt values with a comma, flags, Ruby symbols, Python bytes and tuples, colored keys and `token[0]=` kept their value or its end.

**Cause.** Every separator ended a value, and those spellings of keys and values were unknown.

**Fix.** A separator ends a value if a field follows, or if the line uses it. Ending only before `key=` was rejected, because a line of CSV would lose its other columns.

**Cost.** `token=a,b` stays ambiguous outside logfmt and URLs. Both parts are masked unless a comma precedes the key.

**Test.** `TestLogfmtLosesTheWholeValueAndKeepsItsNeighbors`, `TestAttributeRuleReadsTheSyntaxOfPrograms`.
