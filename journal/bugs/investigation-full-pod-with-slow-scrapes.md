# One full pod was missed at some phases of slow scrapes

Status: fixed

- **Found by** a model developer, in the random workloads of an independent model tester. Release 0.5.0 has it too.
- **Symptom.** With a point a minute, one of several pods at 98% of its limit gave `no_anomaly` in half of the phases. After a first limit, the "worst process" could be the emptiest.
- **Cause.** The confirmation left out a process with 3 points beside one with 4, as if it had just started. The maximum of the last minute omitted a longer cell before it.
  The worst process was chosen in the direction in which the use had changed.
- **Fix.** One point fewer is enough, the longer cell counts, and the worst use near a limit is the greatest.
- **Test.** `TestOneFullPodIsFoundAtAnyPhaseOfSlowScrapes`, seen failing. `TestScrapePhasesOfUnequalHostsAreNoChange` found no false cause in backlogs, pools and disks.
- **Cost.** None.
