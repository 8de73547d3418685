# A surge of a slow route hid the slowdown of another

Status: fixed

- **Found by** an independent model tester, in the fix for [a new mix of routes](investigation-operation-mix.md).
- **Symptom.** In a histogram, exports of 3 s rose tenfold, and payments went from 20 to 200 ms. The verdict was `no_anomaly`.
- **Cause.** Only the mean of all routes was compared with that of the new mix, and the slow route dominates both.
- **Fix.** The mix refutes nothing if any route is slower than its own baseline, by 35% and beyond chance.
- **Test.** `TestAnalyzeDistinguishesANewMixOfRoutesFromHarmInMetrics`.
