# A reboot during a drain left groups without fault tolerance

Status: fixed

A node rebooted, and two others were drained while it caught up. The status was `safe`, but after one kill some shards had no leader.

**Cause.** The restarted replica needed the reports of the voters that were added meanwhile, and asked for them only once the
leader was silent. If that leader was such a voter, the replica supported no candidate.

**Fix.** It asks every second until its rejoin is complete. Until then, the status does not count it as a voter.

**Tests.** `TestRejoinCompletesAfterAVoterChange`, and the case "replicas that cannot vote" of `TestAssess`.
