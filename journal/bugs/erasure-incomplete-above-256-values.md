# An erasure of many distinct values is incomplete

Status: limit

**Found by** the developers, as the known issue `erasure_incomplete_above_256_values`.

**Symptom.** `--attribute` ended `incomplete` above 256 values.

**Cause.** The catalog holds the values whose quotes are to be masked.

**Fix.** The limits are now 16,384 values, 4 KiB each and 1 MiB in all. Above them the state stays `incomplete`. Several passes were not built: each
needs the rows still unmasked and a scan of the audit log, so masking the rows would wait for all of them.

**Cost.** A running erasure can add 2 MiB to the catalog.

**Test.** `TestValuesInRuleFilesOrBeyondTheValueLimitAreNotCalledErased`.
