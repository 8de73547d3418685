# The misses on public recordings, and the last vetoes

## Problem

With [competing hypotheses](competing-hypotheses.md), 88 of 111 public faults had the right first cause, as in 0.4.0. Passes still deleted
symptoms and candidates by thresholds, and six more thresholds decided whether an attribute value was a hypothesis at all.

## The 23 misses by kind

| Kind | Cases | Change | Fixed |
|---|---|---|---|
| A delay between a call and its handler, where no attribute names the callee. The rollups mix it with the other callees. | 4 | At low rates, join a sample of the calls with their handlers, and scan each pair of services | 4 |
| Slight delays outvote a large one, or count as contention against it | 2 | A slow request counts by the logarithm of its slowdown, and a rival slowdown by its relative size | 2 |
| A caller waits without a span | 1 | A relation from a delay that cannot be a wait to one that can | 1 |
| Only metrics, and another service is blamed | 10 | Conservation: a callee adds at least the failures, the time or the slow requests of each caller | 5 |
| Two services have the same new exception | 2 | None. The labelled one is an alternative. | |
| The labelled service shows nothing, or four failures | 4 | None | |

The first three changes, with the excess time summed by cell, gave 96 of 111 under the old weights. Conservation and a refit gave 98, and the changes below 100.
The next refit, with changes, load and shared faults, has 98: it lost one case each of the second and the fourth kind.

In two of the remaining cases three services have identical series of failures, so the data cannot decide. The report gives each about a quarter.

## Options without known calls

First location right, by five-fold cross-validation over recordings, with the log loss:

| Features beside severity, clarity and onset | Cloud-OpsBench, of 26 | PetShop, of 27 |
|---|---|---|
| Before: greatest excess or not, relative change, baseline latency | 21, 0.61 | 22, 0.72 |
| Deficit of the excess, and relative change | 23, 0.65 | 21, 0.91 |
| Kept: that deficit, and the baseline latency or the excess for each request | 23, 0.52 | 21, 0.94 |
| All three | 24, 0.51 | 22, 0.90 |
| Ten features | 21, 0.50 | 22, 0.92 |

With all three, the relative change gets a weight of the wrong sign, so it was dropped. Counting dilution only against a more severe rival then gave 23 on PetShop,
also with weights from the other data sets alone, which had 15 before. **The features were chosen on these recordings**, which no cross-validation of the weights corrects.

## Shorter windows as a test

The suite `shortened` cuts each window of each recording. The answers that changed showed mechanisms that had been right by luck: a transit delay
without a call path blamed the caller, a hung call without a handler counted against its caller, and failures after a call of 60 ms passed for timeouts.

## Chance and side effects

One logistic model judged both whether a change is real and whether a listed cause explains it. Clear side effects then lowered the weight of the evidence, and
only 72 of 171 right first causes reached 0.9. As two hypotheses that each compete with the fault, 121 of 176 do, and 121 of the 123 causes from 0.9 are right.

## Vetoes

| Was | Is |
|---|---|
| Symptoms that sampling explains were deleted | Their evidence is limited to that of the weighted spans |
| A recovered origin was deleted | Its recovery is a share of `NoImpact` |
| Weak links of a clear candidate were deleted | Nothing. No test needed it. |
| A local fault did not count without degraded spans | Nothing. The fit gave such faults a positive weight. |
| Limits on the deviance, and on the bad records without a value | The weights `Separation` and `Leakage` |
| Spans confirmed a small slowdown or not | A share of `Unconfirmed` |

Without the limits, all values of a key together beat the records that lack the key. The other values of the key are now a second control group.

The passes for late records, empty windows and other namespaces remain. They apply coverage and the scope, which no probability may override. The features also
contain set constants, which the count of parameters omits. Three passes of detection are still vetoes: for undated losses, for the losses of
callees, and for redundant symptoms.

## Wrong guesses

- Network bytes rise in a pod whose packets are delayed, and seemed a good feature. They rise only in the services that were already right.
- A saturated resource as a feature of the location, beside a symptom of it, changed no answer.
- Scores in one process were taken to hold on a cluster. Three fields shared a wire key, and the same recordings scored 24, 19 and 15 of 27. A test now checks the keys.
