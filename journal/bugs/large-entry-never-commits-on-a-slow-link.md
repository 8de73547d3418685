# A large batch never committed on a slow link

Status: open

Found by a model developer who read the code, and reproduced with three nodes on a loopback limited to 40 Mbit/s. Each
attempt of a 60 MiB batch got 503, and each cost the shard an election.

**Cause.** A leader stepped down after 10 s without a commit, before either follower had received the entry.

**Fix.** That timeout grows by 1 s for each MiB of the largest pending entry.

**Cost.** If the followers answer but cannot write, a leader with such an entry steps down up to 64 s later. Below
1 MiB/s for each follower, the largest batches still fail.

**Test.** `TestCommitTimeoutGrowsWithTheSizeOfAnEntry`.
