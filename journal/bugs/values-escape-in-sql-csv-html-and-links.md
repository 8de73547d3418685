# Selected values stayed in SQL, CSV, HTML and links

Status: fixed

**Found by** an independent model tester.

**Symptom.** A `complete` erasure left the rest of a name with an apostrophe, values after `key = `, JSON in a field of CSV, values with two layers of percent escapes or with HTML references, and
values in the links of notes and annotations.

**Cause.** The scanner had no layer for doubled quotes and took no space before `=`. Values had one layer of percent escapes, and prose none.

**Fix.** Doubled quotes are a layer like the other escapes, and prose is decoded with the same functions. A quote before a letter closes no value. After `key = `, a literal is masked, and a word
only in braces or after a key that starts its line, because in SQL it is a column or a parameter.

The first form of the fix took any byte beyond ASCII after a quote for a letter, and any doubled quote for CSV, and so deleted the text up to the next quote. Another tester found that.
A qualified column such as `u.email` is another key, and needs a rule of its own.

**Test.** `TestAttributeMaskEndsWithItsQuotedValue`, `TestValueIsMaskedInEachEncoding`, `TestAttributeIsMaskedInSQLRecordsAndCSV` and `TestProseLosesValuesInLinks`, seen to fail.

**Cost.** Not measured: the patterns of values with punctuation are larger, and prose with `%` or `+` is searched once more for each layer.
