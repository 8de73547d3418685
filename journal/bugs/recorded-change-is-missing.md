# A recorded change was missing or misdated

Status: fixed

**Found by** an independent model tester (`recorded_change_is_missing`).

**Symptom.** Request logs such as "release of account hold committed" hid a recorded release, or dated it minutes early. Of changes with one time and text,
only one was listed. "Rolled back 2.0.0" hid the release of 2.0.0. A change without services was in no service's list.

**Cause.** Declared and inferred records were joined in one pass, so the first record decided whether a group was routine. The key that removes repeated
records lacked the kind, ID and targets. Any mention of a version within ten minutes described its start.

**Fix.** The two sorts are joined separately, and finished inferred groups are attached as evidence. A listing splits a change into its recordings.
Investigations keep the joined change, because ten recordings of one rollout would share the probability of one trigger, and the reloads name the reached hosts.
A release describes a version only if no other version starts between the two.

**Cost.** A repeated request without `time` is listed twice. A release that is only logged after its rollout, and then reverted within ten minutes, is listed twice.

**Test.** `TestChanges` (`datedCases`).
