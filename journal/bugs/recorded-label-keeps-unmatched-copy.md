# A recorded label kept a copy that matches no collected value

Status: fixed

**Found by** the developers, in the code.

**Symptom.** After a `complete` erasure, a label kept the part of a value that a rule had copied, a short number or longer text that it had captured, or a value whose logs had expired.

**Cause.** The erasure searched the results of rules for its values, and a search cannot find what a rule has changed.

**Failed attempts.** Masking substrings and captures [destroyed unrelated labels](erasure-masks-unrelated-recorded-labels.md). Reporting each unmasked value of a copied label
[made ordinary erasures incomplete](default-label-makes-erasure-incomplete.md).

**Fix.** The erasure applies the tenant's rules to each row that it masks, before and after the mask, with the real LogQL pipeline and templates. A label that differs is a copy, and its hash is collected.
A recorded series with that label makes the erasure `incomplete`. It is not masked, because unselected rows can yield the same part, such as a domain.
Where the rows are unknown, because logs have expired or the matches exceed their limit, each value that the erasure would select is reported. So are the words of a value in a label that no current rule or sender has.
[Some copies of former rules](deleted-rule-keeps-unmatched-copy.md) are still missed.

**Cost.** Each masked log row passes twice through each LogQL rule that selects it: with 100 such rules, 200,000 rows took 63 s instead of 7 s in one run. If a tenant has rules, every erasure that masks a row reads its metrics twice.

**Test.** `TestRecordedLabelIsReportedExactlyIfItComesFromAMaskedValue`, `TestUncollectedLabelIsReportedOnlyIfItsRowsCanBeMissing`, and on real processes the attribute `login` of
`TestErasureMasksOrReportsTheLabelsThatRulesHaveRenamed`, which failed without the fix.
