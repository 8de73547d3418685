# A majority waits if one zone fails as another returns

Status: limit

**Found by** an independent model tester (`zone_swap_stalls_majority`).

**Symptom.** Of five voters, a1 and a2 return while B and C fail. The fifth, X, has [suspended](../reboot-during-a-zone-outage.md) a1 and a2, and only a witness can release that.

**Fix so far.** A third witness in X's zone, which does not exist if X is alone there.

**Options for the rest.** None was built, because each gives up a promise:

| Option | Why not |
|---|---|
| X releases by itself, or through a1 and a2 | The three then commit. B and C still confirm the suspension to an older copy of X's disk, and those three elect a leader without the entries. `TestOldDiskWhoseSuspensionOnlyItsZoneHasReleasedLosesNoEntry` has that history. |
| The suspension expires | B and C would have to forget it, and X's reboot during a long zone outage would need an operator again. |
| The bucket as the third witness | A stale read confirms a released suspension, and an outage of the bucket blocks the reboot. |
| No suspension without a zone witness | A reboot of X during a zone outage then waits instead. That needs three failed machines, and this wait needs four. |

The wait ends when B or C returns, or is declared lost.

**Test.** `TestMajorityWithoutAZoneWitnessCommitsAfterAChangeOfTheFailedVoters` is expected to fail.
