# A majority waits if one zone fails as another returns

Status: open

**Found by** an independent model tester (`zone_swap_stalls_majority`).

**Symptom.** Of five voters, a1 and a2 return while B and C fail. The fifth, X, has [suspended](../reboot-during-a-zone-outage.md) a1 and a2, and only a witness can release that.

**Fix so far.** A third witness in X's zone, which does not exist if X is alone there.

**Failed attempt.** X ended its suspension by itself once a suspended voter was back and all witnesses were silent. The wait was gone. But in a test of five voters with the
second history below, the group lost an acknowledged entry in 3 of 3 runs, so the change was dropped.

**No protocol among these nodes avoids the wait.** Let a1 and a2 be down, let X, B and C have committed since, and let D be X's disk.

1. X reboots from D. X, B and C must continue, or every reboot during a zone outage needs an operator.
2. B and C are cut off from X, and a1 and a2 return. Suppose that X, a1 and a2 acknowledge a batch. They then fail, and X starts from a copy of D and reaches B and C.

X, B and C have the same disks, memory and messages in both. So they continue in the second too, without the batch. Further nodes in the zone of a1, or of B, are unreachable
together with those, so only a second node in X's zone, or the bucket, could tell the two apart.

**Other options.** Each gives up a promise:

| Option | Why not |
|---|---|
| The suspension expires | B and C would have to forget it, and X's reboot during a long zone outage would need an operator again. |
| The bucket as the third witness | A stale read confirms a released suspension, and an outage of the bucket blocks the reboot. |
| No suspension without a zone witness | A reboot of X during a zone outage then waits instead. That needs three failed machines, and this wait needs four. |

The wait ends when B or C returns, or is declared lost.

**With two nodes in each zone.** An independent model tester found this on six nodes. Zone a is cut off, X's third witness pauses for 5 s, zone b is cut off 1 s before it
resumes, and zone a returns. The catalog then has no leader, while `/ready` answers 200 on all four connected nodes. Without the pause, the group continues.
`needsOtherZoneWitness` releases the suspension when the third witness is silent, and the next one has only B and C as witnesses.

The argument above covers it. While that node W is silent, X's reboot must continue with only B and C, as if X were alone. W's return adds nothing, because it can fail with X, a1 and a2 after their acknowledgement,
and B and C never learn of it. `TestReleaseByALateZoneWitnessWouldLoseAnEntry` ends the suspension at W's return, and loses an acknowledged entry with one old disk.
Keeping the silent W as a witness would end this wait, but make X's reboot wait for W for as long as W is down. That exchanges one wait after three faults for another.

**Cost.** None known; not measured. The failed attempt was not kept.

**Tests.** `TestMajorityWithoutAZoneWitnessCommitsAfterAChangeOfTheFailedVoters` and `TestMajorityCommitsAfterAZoneSwapWhileTheZoneWitnessWasSilent` are expected to fail.
