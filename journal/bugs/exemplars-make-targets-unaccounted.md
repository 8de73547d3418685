# Exemplars made healthy targets unaccounted

Status: fixed

**Found by** an independent model tester (`exemplars_make_targets_unaccounted`).

**Symptom.** With scrapes every 60 s, 25 of 140 origin states were `unaccounted`.

**Cause.** Coverage took the times of exemplars for those of scrapes, and measured an interval of 15 s.

**Fix.** `Records.SeriesRows` omits the rows that are no points.

**Cost.** A row with only an exemplar or metadata is no activity of its origin.

**Test.** `TestSeriesRowsOmitExemplarsWithoutASample`.
