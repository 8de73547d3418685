# Wrong clocks at `admin init` deleted all data, or stopped retention

Status: fixed

Found by an independent model tester. With clocks 500 days ahead at the creation, corrected, and ahead again for 8 s,
100 of 100 rows were deleted. With clocks 400 days behind at the creation, nothing expired for 11 years.

**Cause.** The retention clock started at the first wall time. It stepped back only after an hour, and counted until
then. It never stepped forward.

**Fix.** The retention clock confirms an expiry only while wall time has agreed with it for longer than it was behind. A
part that has been stored for its whole retention on the lease clock needs no such confirmation. From cluster version 4,
a cluster without records steps back as soon as the earlier clock has lasted longer. The clock steps forward once wall
time has been ahead for an hour and for most of the cluster's life, if that expires no part. Stepping forward at once
while the cluster is empty was rejected: clocks that are ahead for seconds would then make it reject current records.
The reproduction expects the rejection of an old record at once, and so still reports that.

**Cost.** A new catalog field. Until the forward step, records past retention are accepted, and kept for one retention
period, which also postpones the step.

**Test.** `TestClocksThatWereAheadAtTheCreationExpireNothingWhenTheyRecur`,
`TestClusterWithoutRecordsAdoptsTheCorrectedClocks`, `TestClocksThatWereBehindAtTheCreationDoNotStopRetention`.
