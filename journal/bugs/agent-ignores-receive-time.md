# The agent ignored `X-Receive-Time`

Status: fixed

Found by an independent model tester. A log without a time that a buffer had held for 10 minutes got the time at which it reached the
agent. A node used the header.

**Fix.** The agent takes the earlier of the header and its own time, unless the header precedes the retention.

**Test.** `TestLogWithoutATimeKeepsTheReceiveTimeOfAnEarlierBuffer`.
