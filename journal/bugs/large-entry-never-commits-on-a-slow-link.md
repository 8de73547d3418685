# A large batch never committed on a slow link

Status: fixed

Found by a model developer who read the code, and reproduced with three nodes on a loopback limited to 40 Mbit/s. Each
attempt of a 60 MiB batch got 503, and each cost the shard an election.

**Cause.** A leader stepped down after 10 s without a commit, before either follower had received the entry.

**First fix.** That timeout grew by 1 s for each MiB of the largest pending entry. Below 1 MiB/s for each follower, the largest
batches still failed, and followers that could not write delayed the step-down by up to 64 s.

**Fix.** Once a commit is a second late, the leader notes what is queued for each follower. The timeout restarts whenever the
socket accepts more of those bytes. Later frames do not count, or appends that a follower keeps dropping would be progress.

**Test.** `TestLeaderStepsDownOnlyOnceATransferMakesNoProgress`.
