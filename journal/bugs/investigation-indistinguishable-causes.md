# Causes that the data cannot distinguish

Status: limit

Found by the simulations, the live fleet and independent model testers. In each row, both explanations give records with
the same distribution, so no rule is right for both. The result named one without the other, and now states both. The tests
are in `alternatives_test.go`.

| Data | Explanations | Result |
|---|---|---|
| A fault starts within 30 s of a rollout that leaves no other version. | The release, or an unrelated fault at that time | The release, which is far more likely, and that only the time links them |
| 15% of the requests fail, except for 100 s. | A chronic fault that paused, or the relapse of an outage that is older than the data | The service, whose failures are real and avoidable, and that they can be chronic |
| Several services slow down together, each in its own time. | Separate faults, or one machine that no attribute names | All of them, and that they can share a machine |
| The only host of a zone is bad. | The host or the zone | Both, as before |
| A third of the requests get 404, for URLs that the baseline lacks. | The caller invents IDs, or the server has lost rows that nobody had asked for. | The caller, and that the data can have been deleted |
| 8 spans a second become 4, without weights, logs or counters. | A balancer drops half of the requests, half of the clients leave, or head sampling is halved. | `traffic`, and both alternatives |
| A statement that followed every request follows half of them. | A bug skips the step, or a new cache saves it. | The service, and the alternative |
| One host has failed 20% since the first record. | It broke just before that, or has always been so. | The host, and the alternative |
| 6 requests a second, then 1 for 90 minutes, 6 for 15 minutes, and 1 again | An outage and its relapse, or the night and a batch client | No cause, since the level is that of most of the last 90 minutes |

The three RCABench controls with a cause have no injected fault, but their data has the harm: several services become up to
six times as slow within 10 s, or the traffic rises eightfold with error logs. Where contention slows only one
series enough for a symptom, that one is named alone: a client span cannot tell its peer's time from its own wait for a CPU.

**Few bad requests.** 4 of 37 requests fail, after 0 of 37. A fault gives that, and so does a service that always fails 5%: of its 4
failures, all fall into the later window once in 16 times. A rule that names the first also names a healthy service in that share of
such cases, and a fleet has hundreds of them. The same holds at any threshold, since healthy counts have no upper bound: a lower one
trades the misses among 4,000 thin services for healthy causes, and no threshold has neither (`TestKnownBugUndecidableFaultsAreNoCauses`).
Few healthy services fail 5%, and with that prior 4 failures are a cause in a scope of one service. With 3, the report states its doubt.

**A call without any span.** `checkout` takes 10 times as long as `currency`, and both become 20 times as slow at once. Whether it calls `currency`
without a span or context, or both compute on one starved machine, every record is the same. Both are listed
(`TestKnownBugUnrecordedCallIsTheCallersOwnTime`). Likewise, two services that go from 4 to 10 ms share a busy machine, or a slow
configuration that was pushed to both (`TestKnownBugContentionOfAFewMillisecondsIsACause`).

**The conditions on the thresholds** in the manual each separate one of these pairs, or a symptom from its own baseline. Error logs that triple with
the requests, and a resource that has always been at 90%, are as in the baseline. A callee that loses half of its calls has a caller with a new
cache, or one with a bug. A statement that 85% of the requests reached, and now 45%, is a cache that has warmed up, or a skipped step.
