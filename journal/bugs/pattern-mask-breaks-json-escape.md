# The mask of a pattern divided a JSON escape

Status: fixed

**Found by** an independent model tester.

**Symptom.** A pattern for addresses turned `"\nasha@example.com"` into invalid JSON.

**Cause.** A match could start or end inside an escape.

**Fix.** Every range shrinks to whole escapes of the valid JSON strings that the scanner finds. Other backslashes, as in `CORP\nancy`, are text.

**Cost.** A match that divides an escape leaves that escape unmasked.

**Test.** `TestMatchOfAPatternDividesNoEscape`.
