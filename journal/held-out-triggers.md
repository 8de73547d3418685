# How triggers were scored on unseen cases

All cases are model-written and model-labelled, by someone who changed no decision of the engine.

| Set | Before | First complete engine | Last run |
|---|---|---|---|
| Held-out families: location and trigger | 19 of 150 | 98 of 132, and 236 of 330 with more seeds | 155 of 176 |
| A second simulator, with Kubernetes fleets of 15 to 80 services, on a cluster | 19 of 54 | 101 of 108 on new seeds; 32 of 32 healthy | |
| The live fleet's push, lock and node | The node only, as one service's host | | 12 of 12 |

**Only the middle column of the first row is unbiased.** After it, the five worst of 22 families (6 of 30) became `family/indirect_triggers.go`, and
five new ones replaced them. The 17 that stayed already had 90%, so the last figure shows little gain. The second simulator and a recording of the live
fleet were open to the developers. That simulator is not in the repository, which keeps one generator.

A trigger at first counted wherever it was in a cause, so a list of all recent changes would have scored. A cause's events no longer count.
