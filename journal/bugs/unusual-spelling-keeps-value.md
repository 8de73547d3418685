# Some spellings keep a value

Status: open

**Found by** an independent model tester.

**Symptom.** An erasure kept `WHERE u.email = "a"`, `AND u.email = 'a'` in a line of its own, `1, "email=""a"""`, and values in `-uVALUE`, `^IVALUE` and a printed protobuf message.

**Cause.** Each is also the text of other data: another key such as `user.email`, or a longer word such as `natasha`.

**Attempt.** A qualified column took a string in double quotes. That masked `host.name="a"` in logfmt lines with the word `join` or `SET`, as another tester showed, and was undone. None was made for the others. Without the boundaries of words, an erasure [masked other people's values](value-is-masked-inside-another.md).

**Cost.** None.

**Test.** `TestValueInAnUnusualSpellingIsMasked` is an expected failure. `TestColumnOfSQLCanBeQuotedOrQualified` fails with the attempt.
