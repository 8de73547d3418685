# The demand of another caller turned a silent exporter into a loss of requests

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** The exporter of a service stopped when another caller of its callee lost its demand. The cause, at 0.89, was that the requests of the silent
  service "fell from 1.02/s to 0/s".
- **Cause.** `ConfirmLostRequests` took any simultaneous loss downstream for proof that the requests had stopped.
- **Fix.** The service must also have callers, and each must have stopped its calls: its spans show requests that would have made five more, or its own
  silence is confirmed.
- **Failed attempt.** Without any confirmation, `release_drops_calls` is right in 8 of 16 cases (seeds 100 to 115), and one more has a false cause.
- **Test.** `TestTheLossOfACalleeAloneConfirmsNoSilence`, seen failing. `TestAReleaseThatStopsItsCallsIsBlamed` has the opposite.
- **Cost.** Those cases have 10 right causes instead of 11, and one more is `inconclusive`.
