# Lines of a values file silently matched nothing

Status: fixed

**Found by** an independent model tester (`values_file_lines_are_not_erased`).

**Symptom.** A line with an invisible character, another normal form or CSV quotes left its value, and the erasure was `complete`.

**Cause.** Values were matched as given, and matches were not counted by rule.

**Fix.** Format characters are optional, both normal forms match, and a quoted CSV field is unquoted. The catalog tracks which values have matched,
and the command names the other lines.

**Cost.** A line matches more spellings. The catalog records the rules without a match, and the API has the new field `unmatched_rules`.

**Test.** `TestValueRuleIgnoresInvisibleCharactersAndTheNormalForm`, `TestEraseReadsValuesAsFilesHaveThemAndNamesTheUnmatchedLines`.
