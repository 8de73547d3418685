# A running pod that had never delivered was not noticed

Status: fixed

**Found by** the developers.

**Symptom.** A window was covered although a pod with a `running` fact had delivered nothing.

**Cause.** Facts were only looked up for the instances that had records.

**Fix.** A stated pod belongs to the service with the name of its workload, if another stated pod of that workload is an instance of it. It lags after 2 minutes in the signals that those send without a pause.
If it then ends, its time is `unaccounted` for 15 minutes. Rejected: all signals, which makes a service with rare logs lag for ever; and names without such a sibling, which need not be those of instances.

**Cost.** A standby that is stated to run and sends no signal at all lags.

**Test.** `TestRunningPodWithoutRecordsLags`, whose first case failed without the fix.
