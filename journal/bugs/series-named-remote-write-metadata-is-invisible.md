# A series named `remote_write_metadata` was invisible in PromQL

Status: fixed

**Found by** an independent model tester.

**Symptom.** Remote write acknowledged such a series, and PromQL returned nothing for it.

**Cause.** Metadata without samples is stored as rows of that name, and PromQL decided by the name alone which series are such rows.

**Fix.** From `finalize-upgrade`, it decides by their whole schema: a gauge of that name with the one attribute `metric_family`.

**Cost.** Metadata with an empty family name has no attribute, so listings name it `remote_write_metadata`.

**Open after that fix.** A sender's series with exactly that schema. Only the value of a row tells it apart, and listings read the series index without values.

**Tests.** `TestSeriesNamedLikeMetadataRowsIsVisible`, seen failing without the fix. `TestSeriesWithTheSchemaOfMetadataRowsIsVisible` was expected to fail.

**Second fix.** Decoder version 4 sets the flag `HasSamples` on a sender's series of that name. A flag on the metadata instead would have turned
all stored metadata into series. Points with that schema that an earlier release stored remain visible only to native queries.
