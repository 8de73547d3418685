# Some spellings keep a value

Status: open

**Found by** an independent model tester.

**Symptom.** An erasure kept `WHERE u.email = "a"`, `AND u.email = 'a'` in a line of its own, `1, "email=""a"""`, and values in `-uVALUE`, `^IVALUE` and a printed protobuf message.

**Cause.** Each is also the text of other data: another key such as `user.email`, or a longer word such as `natasha`.

**Attempt.** The first is fixed: a qualified column takes a string in double quotes, unless that is the table of another column. None was made for the others. Without the boundaries of words, an erasure [masked other people's values](value-is-masked-inside-another.md).

**Cost.** In `u.email = "name"`, the name of a column is masked.

**Test.** `TestColumnOfSQLCanBeQuotedOrQualified`, which failed without the change, and the expected failure `TestValueInAnUnusualSpellingIsMasked`.
