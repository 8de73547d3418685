# A node that was being cut off suspended voters before witnesses that it could not reach

Status: fixed

**Found by** `TestOneZoneCanFailAsAnotherReturns`, which failed once under the race detector at a load average of 150.

**Symptom.** One zone returned as another failed, and the three running voters elected no leader. One of them had suspended the other two, with the failed zone as its witnesses.

**Cause.** After a cut, the polls of the peers become overdue one by one. For a moment, one voter behind the cut and a starved one of its own zone were silent, and the other two behind the cut were not yet.
The node made a [suspension](../reboot-during-a-zone-outage.md), which only those two could release.

**Fix.** A suspension needs an answer of both witnesses from after the start of the silence. The node polls them at once.

**Cost.** A suspension follows the silence by one more round trip and tick, during which a reboot still has to wait.

**Test.** `TestSuspensionNeedsWitnessesThatAnswerDuringTheSilence` failed without the fix. The original failure was not repeated, so its cause is inferred from the replicas' states.
