# The card rule masked times, addresses and trace IDs

Status: fixed

**Found by** an independent model tester.

**Symptom.** `--cards` changed 1% to 6% of lines with a fraction and a zone, a port and an address, coordinates, or a decimal trace ID.

**Cause.** Groups of any length were joined across any separators.

**Fix.** A layout that cards do not print needs one separator, short groups, and no adjacent decimal point. A number of 17 or more digits under the key of a trace or span ID is kept.

**Cost.** A card in irregular groups with mixed separators, or with a group of over 6 digits other than 16 digits in even groups, is stored. Other 19-digit IDs cannot be told from cards.

**Test.** `TestNeighboringNumbersAreNoCard`, `TestDecimalTraceIDOfAnAttributeIsNoCard`.
