# A long service name stalled the catalog

Status: fixed

**Found by** an independent model tester.

**Symptom.** A name of 500 KB with one line on each of 390 days made a catalog entry of 390 MB. No snapshot advanced for a minute.

**Cause.** Each output of a merge had the whole name twice in its catalog entry, as the first and last service.

**Fix.** These fields are only bounds, so a name above 256 bytes becomes its prefix, and its prefix followed by 0xff. No name is rejected, and names
that 0.3.0 acknowledged are covered. Entries that it has already committed keep their names until they are merged or expire.

**Cost.** A query for one long name also opens the parts of names with the same first 256 bytes.

**Tests.** `TestSegmentsHaveShortServiceBounds`.
