# Reads waited a minute where a 503 was promised

Status: fixed

- **Found by:** A model, in a run at full load.
- **Symptom:** With five nodes and a paused store, queries got 503 after 18 s and investigations after 30 s. With lost
  objects, queries took 38 s, and investigations got no answer within 60 s. The guarantee had been weakened to match.
- **Cause:** The timeouts of four layers added up: 30 s of retries for an object, three nodes in turn, 10 s of retries
  of the task, and the repetition of a rollup read or an investigation step on another node.
- **Fix:** A query waits 4 s for an object that makes no progress, on two nodes. A task is retried for 5 s. Its error is
  then marked, and no higher layer repeats the work. All of these reads now get 503 within 9 s, and the guarantee is
  restored.
- **Cost:** A query gets 503 from a store whose first byte takes over 4 s, or whose objects stay invisible for over 8 s.
  It waits 5 s instead of 10 s for a node that has the only copy.
- **Later:** An audit noted that 0.3.0 had promised 503 after 3 s. Measured, it took 10 s with a stopped store and 18 s with a paused one, and
  the fix above 5 to 8 s. A node now gives up after 1.5 s of failed requests, and the task is not retried beyond 3 s, so a stopped store takes 3.1 to
  3.4 s. Queries no longer outlast an outage of 3 to 5 s. A paused store takes 8 s at first and then 4 s: within 3 s it cannot be told from
  one that answers after 4 s, which must work (`TestColdReadEndsAfterThreeSecondsOfAnOutage`, `TestQueryLeavesANodeEarlyOnlyAfterRepeatedFailures`).
- **Test:** `TestQueryGivesUpOnAMissingObjectBeforeTheRetryTimeout`, `TestColdReadEndsAfterTwoNodesHaveWaitedInVain`.
  `TestPinOnEveryEpoch` no longer sets `retry_timeout: 24h`, under which a failing read hung; it holds its long
  investigation by throttling the objects instead of hiding them.
