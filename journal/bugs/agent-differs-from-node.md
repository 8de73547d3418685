# Four outcomes changed through the agent

Status: fixed

**Found by** an independent model tester.

**Symptom.** An application's `X-Watermark` was ignored; an untimed log got the time of its delivery; a record within a raised
`max_attributes` was reported as rejected; an unreadable file blocked its signal.

**Cause.** The agent kept only the payload, and knew nothing of its tenant.

**Fix.** An application that declares watermarks gets a stream of its own, because the agent's watermark may have passed it already. The
agent sends `X-Receive-Time` for untimed logs, and learns the limits from acknowledgements. For the file, see [the spool's disk
faults](agent-spool-disk-faults.md).

Writing the time into the payload was rejected: an application's retry would get other bytes under the same ID. `X-Receive-Time` applies
from cluster version 4, since the forwarded batch gains a field.

**Test.** `TestApplicationKeepsItsOwnWatermark`, `TestLogWithoutATimeKeepsItsReceiveTime`, `TestLogWithoutATimestampGetsTheClusterTime`,
`TestAgentAppliesTheLimitsOfItsTenant`.
