# A series named `remote_write_metadata` is invisible in PromQL (open)

**Found by** an independent model tester.

**Symptom.** Remote write acknowledges such a series, and PromQL returns nothing for it.

**Cause.** Metadata without samples is stored as rows of that name, and PromQL decides by the name alone which series are such rows.

**No fix was attempted.** Only the value of a row tells the two apart, and listings read the series index without values.

**Test.** `TestSeriesNamedLikeMetadataRowsIsVisible` is expected to fail.
