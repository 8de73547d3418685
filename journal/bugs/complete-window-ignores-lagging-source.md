# A new pod on a lagging host adds rows to a complete window

Status: open

**Found by** an independent model tester (`complete_window_ignores_lagging_source`).

**Symptom.** A service's window is `complete` with 20 rows, and then has 40, although no watermark is broken.

**Cause.** A service waits only for the streams that have carried it.

**Fix.** None was built. The candidate: no service is covered beyond the later of the lowest lagging watermark of the tenant's signal and the lateness bound, and beyond that watermark it is only
`estimated`. Among 60,000 hosts one always lags, so every window would wait 2 minutes. Each read would also need a minimum over all partitions. Those costs must be measured first.

**Test.** `TestWindowIsIncompleteBesideALaggingSourceOfAnotherService` is expected to fail.
