# The agent's watermark passed a long-running process

Status: fixed

Found by an independent model tester. A process that logs only errors, or a replica with an equal resource, was 40 s
late, and `no_anomaly` lacked 600 error records.

**Cause.** Each signal had its own list of processes, and equal resources are one process.

**Fix.** The signals share one list, so a process that sends any signal holds the others back by 2 minutes. Equal
resources have the [delay of 50 s](late-process-behind-agent.md).

**Cost.** A signal that one process of the host does not send is complete after 2 minutes.

**Test.** `TestDefaultWatermarkPassesNoLateRecord`.
