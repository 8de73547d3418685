# A resource that only some instances exhausted was missed

Status: fixed

- **Found by** reading the code.
- **Symptom.** Three of six hosts at 97% of their CPU gave `no_anomaly`, and their release was ruled out. So did a leak
  on one host, and memory at its limit if the hosts were scraped at different times.
- **Cause.** CPU, pools and resources without a limit were judged by the mean of all instances, and others by each
  cell's maximum, which alternates if a cell has only some of the instances.
- **Fix.** The maximum of the last minute is tested too. It also stays high during a rolling restart, so a query must
  confirm that one process has had that level for 2 minutes.
- **Cost.** One query for each such shift.
- **Test.** `TestAnalyzeFindsAResourceThatOnlySomeInstancesExhaust` and the others of `busy_instances_test.go`.
  The rolling restart is a control.
