# Causes that the data cannot distinguish

Found by the simulations, the live fleet and independent model testers. In each row, both explanations give records with
the same distribution, so no rule is right for both. The result named one without the other, and now states both. The tests
are in `alternatives_test.go`.

| Data | Explanations | Result |
|---|---|---|
| A fault starts within 30 s of a rollout that leaves no other version. | The release, or an unrelated fault at that time | The release, which is far more likely, and that only the time links them |
| 15% of the requests fail, except for 100 s. | A chronic fault that paused, or the relapse of an outage that is older than the data | The service, whose failures are real and avoidable, and that they can be chronic |
| Several services slow down together, each in its own time. | Separate faults, or one machine that no attribute names | All of them, and that they can share a machine |
| The only host of a zone is bad. | The host or the zone | Both, as before |

The three RCABench controls with a cause have no injected fault, but their data has the harm: several services become up to
six times as slow within 10 s, or the traffic rises eightfold with error logs. Where contention slows only one
series enough for a symptom, that one is named alone: a client span cannot tell its peer's time from its own wait for a CPU.
