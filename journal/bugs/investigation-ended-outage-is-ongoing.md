# An outage that had ended was the cause now

Status: fixed

- **Found by** an independent model tester. 0.3.0 rarely had it.
- **Symptom.** Ten minutes after an outage, a service with 15 hosts and 0.3% of usual failures was `cause_found`.
- **Cause.** Two chance failures of one host extended its interval to the end of the data, because only the start of an
  interval was dated by its own level. A host that looks ongoing takes precedence.
- **Fix.** `findRecovery` dates the end in the same way, unless the remainder is a shift by itself.
- **Failed attempt.** Applied to all shifts, it made a cause of the mild slowdowns of a busy machine in 6 of 60 healthy
  windows of the live fleet. It now needs five times the threshold, and none has a cause.
- **Test.** `TestAnalyzeTakesNoUsualFailuresOfAHostForAnOngoingOutage`. `TestAnalyzeFindsTheRemainderOfAnOutage` is a
  control.
- **A second cause.** The series of a new host starts with the records of its service, so failures before its first
  request were its own, and its few requests could not show their end. Those cells are now only a baseline
  (`TestAnalyzeTakesNoFailuresOfDrainedHostsForOngoingHarm`).
- **Beside a later fault.** If another callee began to fail soon afterwards, the caller had one shift for both, whose sample named the ended
  outage first. An origin that has no symptom now, and whose requests are below its threshold, is removed if a later cause continues
  the harm (`TestAnalyzeListsNoEndedOutageBesideALaterFault`).
