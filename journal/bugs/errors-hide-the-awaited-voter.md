# Errors did not name the wait for a voter

Status: fixed

Found by an independent model tester. After a restart with one node missing, senders read that the cluster had no shards
yet, and `/ready` advised `admin init`.

**Cause.** A node without a copy of the catalog could not tell a new cluster from a waiting one.

**Fix.** Nodes announce the voter that they wait for, and `/ready`, reads and writes give that, a refused registration,
or the lack of a leader.

**Test.** `TestEveryInterfaceNamesTheAwaitedVoter`.
