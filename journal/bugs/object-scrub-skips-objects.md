# The scrub skipped objects, and reported damage only in the log

Status: fixed

Found by an independent model tester. After each node had restarted once, 12 of 100 corrupt objects were not reported in
their interval. At 8 MiB/s on one node, the scrub also covered only 21 TB of the promised whole.

**Cause.** The planner kept its position in memory, and advanced it also when a verification failed.

**Fix.** All storage nodes share the objects by rendezvous hashing, at the rate that the interval needs. Each keeps its
position in `object_scrub.json`, stops at an outage, and goes back an hour when the members change. The period is 7/8 of
the interval. An object that fails a read is verified next. The status has damaged objects until they are restored, and
a scrub that is late. An object has one copy, so only the bucket's versions or replica can repair it.

**Cost.** The whole cold tier is now read in each interval: 1.7 GB/s for 3.9 PB in 30 days. Raise
`tiers.object_scrub_interval` to read less.

**Test.** `TestObjectScrubSkipsNoObjectThatIsDueDuringAFault`, `TestObjectThatFailsAReadIsReported`.
