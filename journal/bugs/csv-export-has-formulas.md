# CSV exports had spreadsheet formulas

Status: fixed

**Found by** an independent model tester.

**Symptom.** A log body that starts with `=` was a formula in a spreadsheet. A group by `attr.http.*` also made the export panic.

**Cause.** Cells were written as they are, and any name that ends in `.*` counted as a wildcard.

**Fix.** Text that starts with a formula character, and is not a number, gets an apostrophe. Cost: a program that reads such a CSV cell sees
it; JSON Lines and Parquet are exact. The export uses the engine's test for a wildcard.

**Test.** `TestCSVHasNoFormula`, `TestExportText`.
