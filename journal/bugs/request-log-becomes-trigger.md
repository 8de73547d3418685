# The log of a request was named as a release

Status: fixed

**Found by** an independent model tester, in `bench investigations`.

**Symptom.** "The release m_439333f1" was a 75% trigger. That is the ID of a merchant in a request log of `card-vault-3`.

**Cause.** Words such as "release" exempted a record from the checks for request logs. An identifier on two instances then confirmed it as a change,
and a service whose name suggests a tool was trusted although it served requests. Unrelated request logs of two services also confirmed each other if they mentioned
one service within 15 s.

**Fix.** `Search.isOfRequest` judges each record before any joining, by its trace ID, the frequency of its statement, and whether it states a change.
The identifiers of a vague statement that recurs with different ones confirm nothing. Counting its cells instead failed: it depends on the range, and a slow
rollout has many cells too. That first fix passed every test, but a healthy `loadgen` fleet of 90 services still had 3 to 7 false changes (6 to 9 before), from
rare statements without a trace ID. So vague records of two services that log requests now confirm each other only by the same statement and identifier,
and those of two instances only if all their identifiers are equal. One further run of that fleet had no false change. Its times differ from run to run, so a few can remain.
The benchmark's run was not repeated.

**Cost.** A change without an ID or a phrase such as "changed from" is missed if a service logs it inside a trace and is no tool.
The suites `triggers` and `heldout-triggers` have the same grades before and after (275 cases from seed 7301: 251 right locations, 236 right mechanisms).

**Test.** `TestChanges` (`datedCases`), with a slow rollout and a setting that a request changes as controls.
