# Weak faults and chance causes

## Problem

One z-score, about 5, served every series. It was too high where a canary, a host or an attribute has a few of a service's requests, and too
low for thousands of series: at full load a canary that failed 9% of its requests was missed, while 0.1 to 0.3% of the answers named a chance burst.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Threshold | z² = 6 + 3.5 ln(services × cells), for each cause. The slope is fitted; theory gives 2, but failures come in bursts. | Benjamini-Hochberg, not built: p-values at z = 6 are not calibrated, and a healthy fleet has no discoveries to relax it. |
| A diluted fault | Shifts from z = 2.3 are traced, and the deviance of a separating attribute is added. Each version has its own series. | Rollups by attribute, not built: their cardinality is unbounded. |
| A canary in the screen of a fleet | Failed requests less failed calls select the service for details. | Versions in the health table, not built: every service would pay. |
| A resource without a limit | Only two shapes: a plateau at whole cores, and growth from a steady baseline | Any large change, which gave 0.2.0 a cause in every healthy recording |
| A fault of the last 20 s | `inconclusive` | A cause: a restart looks the same. |

## Runs

All of these cases informed the rules. Each row adds to the one above, so a gain belongs to the whole row. The second simulator sends no limits.

| Change | Second simulator, of 380 | With confounders, of 380 | Its controls with a cause, of 300 | Small fleets, of 380 | Nezha, of 36 |
|---|---|---|---|---|---|
| Start | 352 | 320 | 9 | 358 | 33 |
| The threshold, versions and limits above; no sample from a gap in the data; a new host is compared with the slowest old one | 369 | 350 | 3 | 363 | 29 |
| Latency and missing logs need less than failures; stopped callees; callers' attributes | 375 | 351 | 2 | 367 | 33 |
| Corrections for the number of templates, values and hosts; a few calls that are all slow suffice | 375 | 352 | | 368 | 34 |

Other seeds gave 373, 343, 0 and 355 before the last corrections. Ten faults on the live fleet, run once in between, gave 8 right.

## Wrong guesses

- Weak shifts first changed the description of clear faults: a chance delay turned a crash loop into the caller's network. They are now removed from a clear candidate.
- Adding the deviance of an attribute without counting its values blamed three ephemeral ports or merchants at full load, and a lower threshold for
  missing logs blamed rare templates. Up to 5% of a round's answers were wrong. Tracing weak shifts was also 27% of the CPU time on a healthy
  fleet, so it is now done only in services with at most 5,000 current spans.
- Blaming the server for 404 responses that its caller passes on fixed deleted data, and broke requests for items that never existed. The spans are the
  same. The rule was removed after the held-out faults had run; none of those causes a 404.
- Requiring a control version before warnings count against a release lost full releases, and was reverted.

## What remains

The misses with confounders are mostly faults with under ten bad requests, floods of warnings, transient resource use, and releases between distant
windows in which every service changed. The rules grew by about 1,000 lines.
