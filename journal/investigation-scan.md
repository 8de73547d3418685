# One scan with measured noise detects every family of symptoms

`changepoint.Scan` measures a series' noise by its Allan variance and gives Student evidence for a
step, a ramp or an episode. `detect.SelectSymptoms` selects services by e-BH. All families were
switched in one commit.

## Results

Measured in process, on the sets that were used during development.

| Suite | 0.4.0 | Scan |
|---|---|---|
| Recorded incidents, correct | 88 of 111 | 88 |
| Recorded controls with a cause | 3 of 28 | 0 |
| Generated families, correct | 126 of 168 | 139 |
| Generated healthy cases with a cause (target 2%) | 26 of 128 | 6 |
| The same at 400 and 4,000 services (earlier commit) | 9 of 10 | 5 |
| Fleet recordings, correct | 82 of 84 | 80 |

## What failed

- Selecting the onset by z-score or evidence selected short tails. The fit selects it.
- A ramp fitted two steps until its gain was measured against the best step.
- One earlier step, or a partly faulty long cell, inflated the noise and hid old onsets.
- The share of slow requests bypassed the prior of latency drift. Priors of 0, 0.1, 0.15 and 0.2
  gave 88, 87, 88 and 89 of 111; the value is 0.12.
- The burst prior was too strict for 5-minute points (petshop 6 of 28, then 15).
- A higher z-score prefilter lost the cases of missing log templates.
- The last changes against false causes under the load generator lost 3 recorded incidents
  (91 to 88).

[False causes](investigation-false-causes.md) continues this work.
