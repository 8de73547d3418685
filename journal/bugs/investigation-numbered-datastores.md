# Unrelated datastores with numbered names were one cause

Status: fixed

- **Found by** `bench investigations --scale 0.208 --seed 92`. 0.5.0 has the rule too.
- **Symptom.** `cache-2-a.internal` and `cache-16-a.internal` failed at once, for services without a common caller. No fleet-wide answer had the second as a cause, although 41% of its 4 calls a second failed.
- **Cause.** Datastores whose names differ only in their numbers counted as members of one cluster, like two brokers.
- **Fix.** Members of a cluster must also have a caller in common, directly or not.
- **Test.** `TestNumberedDatastoresAreOneClusterOnlyWithACommonCaller`, seen failing. A replay of that seed in one process, with fewer spans of the other services, has both causes. The benchmark was not run again.
- **Cost.** The shards of a datastore that share no caller are separate causes.
