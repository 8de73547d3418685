# An erasure missed quotes of values that rows had only in text

Status: fixed

**Found by** the developers, as the known issue `erasure_misses_value_without_key`.

**Symptom.** `--attribute` was `complete` while a note quoted the value.

**Cause.** Only top-level attributes were collected.

**Fix.** Values in text, nested maps and arrays are collected. So are those in reports, whose rows can have expired; the derived rows are then scanned
again. A value that does not decrypt now stops the erasure.

**Cost.** A value of under 3 bytes is masked only beside its key, because alone it cannot be told from other text.

**Test.** `TestValuesInTextAndMapsAreMaskedWithoutTheirKey`, `TestDerivedRowsAreScannedAgainForTheValuesThatOnlyTheyHave`,
`TestValueThatDoesNotDecryptStopsTheErasure`.
