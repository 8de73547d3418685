# The status called one copy safe, and four of five voters unsafe

Status: fixed

**Found by** independent model testers.

**Symptom.** With the bucket down, emptied or removed from the configuration, warm parts had one file, and the status said "safe". One kill then failed the
reads. After the kill of one of five nodes, it said "not safe" until the groups had shrunk. A new node was also ready before the parts had their third file.

**Cause.** Six problems each cleared `Safe` as a side effect. Any object counted as a copy, and any missing voter as unsafe. The status, `under_replicated`
and the readiness of a new node each had their own count of copies.

**Fix.** `catalog.Observations` decides which voters and copies count, for all three. `isSafe` asks only whether one more failure would leave a majority and a
copy. An object counts unless no node has a bucket, one has found it emptied, or none has used it since a failure began. A vote among the nodes would
notice an outage up to 30 s late, and any single failure would let one node's wrong credentials make the cluster unsafe.

The mover writes a second file once no running node has the objects. It does not during an outage, which would copy the whole warm tier. The metric
`under_replicated` follows the mover, because a node cannot tell its own failure from the bucket's.

**Cost.** A failed probe is repeated after 5 s instead of 30. After one node's failure begins, the status can say "not safe" for up to 30 s.

**Test.** `TestObjectIsACopyOnlyWhileTheBucketWorks`, `TestSafetyFollowsTheVotersThatCanBeReached`, `TestWarmPartGetsASecondFileWhileTheBucketIsMissing`,
`TestNewMemberAwaitsTheThirdFileOfAPartWithFiveVoters`.
