# `--attribute` deleted the rest of a line, and missed columns of SQL and fields of CSV

Status: fixed

**Found by** an independent model tester. The deletions were regressions from before the release.

**Symptom.** `name=N'Diaye state=paid` lost all after `N'`, and `{ sql: SET a = 0, name = NULL WHERE ... }` its condition. A `complete` erasure left `"email"='a'`, `WHERE u.email = 'a'`,
and a field of CSV whose JSON starts with `@timestamp`, or that has logfmt.

**Cause.** `N'` always opened a string, and any bracket a record of C#. A quoted column needed spaces, a table counted as part of the key, and CSV was recognized by the first key of its JSON.

**Fix.** A capital prefix opens a string only if the next quote closes it. A record must start with a member. A table is dropped only before a literal in a clause of SQL, because `user.email` is otherwise
another key. A field of CSV is recognized by its separators, and scanned once, decoded.

**Cost.** A truncated `N'a b` loses only its first word.

**Test.** `TestUnquotedValueKeepsTheRestOfItsLine`, `TestColumnOfSQLCanBeQuotedOrQualified` and `TestEveryQuotedFieldOfCSVIsDecoded`, which failed without the fix.
