# The agent's watermark passed a new process that was 40 s late

Status: fixed

Found by the project's promise check. Both final checks of 0.3.0 failed on it, and the documents called it an open
limit. The fault runs had missed it, because their load began in the agent's first 2 minutes.

**Cause.** The watermark was 10 s behind the known processes, and never decreases.

**Fix.** The default delay is the 50 s that other senders get. `inject_faults.py` starts its agent 250 s before the
load.

No delay can cover a process that has never sent and is later still. The documents state that bound.

**Cost.** Measured on one machine with healthy fleets, as the age of the end of a default `no_anomaly` window, in 51
checks each:

| Fleet | Median in 0.3.0 | Now | `inconclusive` in 0.3.0, and now |
|---|---|---|---|
| Agents, all signals dense | 22 s | 63 s | 0, 0 |
| Agents, sparse logs | 124 s | 123 s | 0, 0 |
| The same, each agent restarts | 125 s, at most 153 | 125 s, at most 173 | 0, 0 |
| Agents, 1 of 3 hosts removed | 22 s | 64 s | 10, 10 |
| Stock senders, dense; with a rollout | 62 s; 67 s | 63 s; 68 s | 0, 0 |
| Stock senders, sparse logs, with or without a rollout | 121 s | 121 s | 0, 0 |
| Stock senders, 1 of 3, 5 or 15 hosts removed | 62 s, or 121 s with sparse logs | 63 s, 121 s | 9 to 10, 10 |
| The same, 1 of 15 at 3 requests a second in all | 72 s | 76 s | 28, 42 |

**Test.** `TestDefaultWatermarkPassesNoLateRecord`.
