# Causes are chosen by competing hypotheses

## Problem

0.4.0 assigned each symptom to one service by rules, named a mechanism by the first rule that applied, and removed side effects by vetoes.
Its `score` did not tell right causes from wrong ones, one bad node gave a cause for each of its pods, and a fleet without traces gave up to 16
causes for one fault. Each fix moved the error to the opposite case.

## Design

Package `explain` makes three choices, each a conditional logit model: the location, the mechanism there, and fault against harmless. Their product
is `probability`. Relations between symptoms and proposers of mechanisms only list what is possible, and the weights decide. A single softmax over all
three was not built: detection needs a steep weight on the evidence and ranking a shallow one, and the public recordings label only the location.

Attributes are compared only at the best location of each incident, because each comparison reads spans. Without traces, up to 8 rivals are compared.

`bench/fit` finds the most probable weights under normal priors. **The priors matter.** They are model-written, and `ChangedKey`, `SeparationDeficit`,
`SharedServices`, `Confined` and `NoImpact` hardly move from them. The priors of `Distance`, `Delay`, `CallPartners` and `CallerEnd` were narrowed after
example tests failed. The features also contain set constants, such as the 30 s after a rollout, and the thresholds inside `attribution` remain.

## What each step gave

First cause right, of 111 public recordings, where 0.4.0 has 88:

| Step | Right |
|---|---|
| The priors alone | 78 |
| Fitted, with `Clarity` | 84 |
| With the new scan, `ExcessDeficit`, and the injected suite in the fit | 91 |

Options for services without known calls, in a separate fit of the location on cases whose faulty service has a symptom. In parentheses: fitted on the other two.

| Features beside severity, clarity and onset | PetShop, of 25 | Cloud-OpsBench, of 25 | Generated, of 46 |
|---|---|---|---|
| Rank of the excess, baseline latency | 13 (13) | 21 (20) | 36 (35) |
| The same with `Dilution` | 16 (13) | 21 (18) | 36 (36) |
| Kept: greatest excess or not, `Dilution`, baseline latency only without request counts | 21 (12) | 21 (17) | 36 (38) |

The gain on PetShop **does not transfer**: weights from the other suites do no better than 0.4.0 there. The number of moved quantiles and the current
latency added nothing.

## Wrong guesses

- `Dilution` was expected to count against a service, and is fitted positive. Together with `Clarity` it prefers the service whose change is large for
  its usual noise, not the largest change.
- A symptom without an onset was expected to be less likely the cause. Its weight was +0.4, so the feature was dropped. So was "traces lead to it", at 0.03.
- Removing the failures that follow a slow call as its timeouts hid a failing canary. They now lower the rank, and stay until their attributes are compared.
- The suites have at most two faults, so the fit learned that a weaker further cause is a side effect, and that a zone shared by two incidents is their
  cause. With six simultaneous faults, `bench zone` then had about 23% wrong answers. A fault that traces set apart now has no `Weakness`, and a value is shared
  only where it fits as well as the best one. A family with many faults would let the fit learn that.

## Cost

`BenchmarkExplain`: 0.4 ms for 8 degraded services. For 256 that all fail, 9 ms without known calls, and 130 ms in a tree of calls (220 ms before unchanged
locations were reused between rounds), on a loaded machine.

## Result

Without the four regression cases, 89 of 107 public faults are right, against 87: Nezha 33 (35), RCABench 14 (15), Cloud-OpsBench 21 (23) and PetShop 21 (14).
These recordings are in the fit, and the whole gain is that of PetShop. 1 of 28 controls has a cause, against 3.

The held-out families were scored once, one refit before the last, with 15 seeds. The location is right in 140 of 150 faults and 114 of 150 triggers, and 8 of
120 healthy cases have a cause. Of the first causes from 0.9, 162 of 186 have the right kind and attribute, and 66% of those with the right location reach 0.9.

There are 32 fitted weights. Detection has 33 set parameters, so the total misses the target of 60.

[The next step](recorded-misses.md) replaced the thresholds of `attribution` and several of these features.

## The refit of 0.6.0

All tables were collected again at 0cdec1f8, with the commands of [Accuracy](../docs/accuracy.md#changing-the-engine). No weight moved by more than 0.32. **The result was not kept**, so the tables and weights are those of 0.5.0.

| Cases, from `-seed 130001` | Top-1, before and after | Mechanism | Healthy with a cause |
|---|---|---|---|
| Held-out suites and `null`, 3 seeds | 83, 83 of 96 | 79, 78 | 3, 3 of 165 |
| `families` and `triggers`, 4 seeds | 261, 262 of 308 | 248, 249 | |
| `recorded` and `fleet` | 180, 180 of 195 | 180, 180 | 0, 0 of 52 |

The live replay of the fleet gave 96 of 96 with the new weights. They gain nothing beyond noise, and fail `TestAnalyzeNamesTheTrigger`: an earlier push to the bad hosts fell to a possible trigger, at 48%.
