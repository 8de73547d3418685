# Slow and stalled disks

**Problem.** With 29 test clusters on one disk, two fault tests failed twice each. Running fewer at once hid that without an explanation. `strace` with
`inject=fsync,fdatasync:delay_exit` imitates the disk without loading it.

| Test | Delay | Finding |
|---|---|---|
| `TestAllDisksFullIsReportedOnEveryInterface` | 0.4 s | It passes (2 runs). |
| | 0.8 s | It fails like the second run. A status takes two to five fsyncs, and the test allows 10 s for five in a row. The full disks are not the cause. |
| `TestOldAgentCompletesNoWindowEarly` | 0.12 s | The agent held its spool's mutex through two fsyncs, and its sender needed that mutex twice per batch, behind every waiting append. That would keep the watermarks in the spool. With a separate mutex, the test passes. Two runs without it had a backlog there, but one lost its connections and the other timed out. |

The first run of the disk test ended with `under_replicated` at 16 and 136 parts awaiting their upload. No delay reproduced that. A part that got only two files is left to its
upload while uploads succeed, which fits those figures. The first guess, that two warm nodes cannot hold three files, was wrong: the third goes to any node.

**Review of the lower parallelism.** It changes no limit, workload or seed, but it removed the only slow fsyncs of the suite. `TestCrashesOnSlowDisksLoseNothing` now injects them.

## A stalled log file

A write to a frozen file system waits in the kernel, and even SIGKILL then leaves the ports and the directory lock held.

| Option | Decision |
|---|---|
| A queue in the process | Needed, so that no caller waits. The writing thread still prevents the exit. |
| No lines after SIGTERM | Rejected. Any earlier line during the stall has the same effect. |
| **A child process writes a regular file** | Chosen. The node ended 0.5 s after SIGTERM instead of not within 20 s. |

A frozen data directory has no such remedy.

## Reads over 45 s

In one of three runs of the history check, on processors that lost about 45% of their time to the host, 73 reads took 45 to 75 s. Goroutine dumps of the next run showed no lock
or timeout, but queues for CPU slots. After restarts, 56 service overviews in two samples of all nodes were reading rows in place of rollups, and unlike investigations they had no deadline.
They now have the same. That is not enough: at a load average of 150, 85 reads of a fourth run took over 45 s. An overview that is alone has no deadline, nor has a plain query.
That run's final snapshot also lacked the agent's last 150 batches per sender, which it delivers one at a time, with acknowledgements of 0.6 s.
