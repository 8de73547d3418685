# A long window diluted an outage, with and without the index

Status: fixed

**Found by** an independent model tester (`investigation_long_window_dilutes_outage` and `investigation_index_dismisses_ended_outage`).

**Symptom.** Ten minutes of an outage gave `no_anomaly` in a window of 9 hours, or of 140 minutes among 300 services.

**Cause.** Such windows had cells of an hour. With shorter ones, the search for the worst episode still extended it by the many cells that exceed the mean
by chance.

**Fix.** Every current window has cells of at most 5 minutes, in the one function that lays them out for the screen, the index and the details. An episode
is also searched above half of the margin. A day has 288 cells instead of about 40, and 7 days have 2,016; that cost was not measured on a large fleet.

**Test.** `TestALongWindowDoesNotDiluteAnOutage`.
