# The emptiest pod was blamed after a first limit

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** A rollout added a memory limit, and one new pod reached it. A healthy pod was the cause, at 0.97.
- **Cause.** The use had fallen from that of the old pods, so the pods with the greatest fall had the symptom.
  If both uses were about equal, the confirmation measured the share of a shift that was only noise, and the verdict was `no_anomaly`.
- **Fix.** If the use has fallen to its limit, the pods near that limit have the symptom. A process within 1% of the level of the symptom confirms it.
- **Test.** `TestTheFullPodIsBlamedIfItsUseHasFallenToAFirstLimit` and `TestAFullPodIsFoundIfItsUseEqualsThatBeforeAFirstLimit`, seen failing.
- **Cost.** None.
