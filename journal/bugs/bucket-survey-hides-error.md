# The bucket survey hid the node's own error

Status: fixed

**Found by** an independent model tester.

**Symptom.** With different host names for one store, nodes that started in an outage reported only that other nodes had not confirmed the
location.

**Cause.** The survey counted a failed write of the node's own marker as a silent peer, and dropped the error.

**Fix.** The message ends with the last error.

**Test.** `TestSurveyNamesTheErrorOfTheNodesOwnBucket`.
