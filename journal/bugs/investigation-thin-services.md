# Wrong answers with 4,000 thin services

Status: fixed

- **Found by** the benchmark.
- **Symptom.** `bench investigations --services 4000 --nodes 3 --window 5m --gateways 4 --incidents 6`, with incidents
  allowed from one request a second, and without its exemption of rarely called dependencies. 0.3.0 had 59 wrong answers
  in two rounds of 200, and 35 that lagged.
- **Cause.** Nearly all wrong answers, of four runs, missed one of two faulty dependencies. One failed 15% of the calls
  of four callers, of which each had at most 18 failures in the window. Lagging answers wait for sparse origins behind
  gateways. Two other answers named a healthy service: a doubled latency for three client addresses, and a [skipped
  step](investigation-skipped-step-healthy-service.md).
- **Fix.** If several callers have more failed calls to one dependency, `examineDependencies` tests their sum.
  Fleet-wide answers that missed it fell from 40 to 14 of 40. In all, 53 answers were still wrong: a scope with one of
  those callers has only its dozen failures.
- **Cost.** With the screen of details, a round with own windows took 74 to 85 CPU-s in three runs, against 44 in one
  run of 0.3.0. A round with only a service took 12 to 13, against 11. The machine was overloaded.
- **Callers outside the scope** are now summed too, once one in scope has suspect failures. In one run each, wrong
  answers fell from 32 to 10 of 400, and none named a healthy service. Those examined had 6 failed calls in scope, or 24
  calls at twice the latency. One node used 124 CPU-s instead of 45 with own windows, and 7.5 instead of 6.7 with only a
  service, on a machine that was far more overloaded in the second run.
- **Test.** `TestAnalyzeSumsTheCallsOfAllCallersOfADependency`, and `TestKnownBugFewBadRequestsAreMissed` for the rest.
- **Failed attempt for few bad requests.** The baseline of a failure share was extended until it had 3,000 requests. With a request every 8 s and 4 hours
  of data, 25 of 60 faults of 10% were noticed instead of 6, and 56 of 60 of 20% instead of 42. But so were 32 of 60 healthy services in which one client
  retried a failing request five times, instead of 14. The recordings were unchanged. It does nothing for a given baseline, and was not kept.
