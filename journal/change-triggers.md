# Changes are found through the log templates, and weighed as triggers

## Problem

0.4.0 knew one change: a new `service.version`. On model-labelled incidents after public postmortems it named 0 of 27 configuration pushes, and 1 of 12
releases that break a neighbour. The records were stored, mostly as informational logs of another service, among many harmless changes.

## The index

| Option | Outcome |
|---|---|
| A new rollup table of changes | Not built. A shard leader knows neither which statement is rare nor which words are service names, so the table could hold only what a word list matches. The rollups of 0.4.0 would lack it. |
| Kept: the existing table of templates | No code runs at ingest, and no format changes. The target of a change is masked or in an attribute, so it takes a read of the indexed records. |

On a data directory of 0.4.0, a listing needed 0 row scans for its rollups. After `rollups/` was deleted on all nodes, the same snapshot gave the same bytes.

## A trigger is a fourth choice

A kind `change` was considered. But a push that shrinks a pool is both a change and a `resource`, and programs switch on the documented kinds. So the triggers compete after the
mechanism has been chosen, with two new weights. The timing is a likelihood ratio: the density of the delay, over the usual rate of such changes. The shape of that density
(70% within 15 s, the rest log-uniform up to 30 minutes), the prior of no trigger and the shares that move a cause to a changed neighbour are set, not fitted. The fit has no
labels for this choice, so **the probability of a trigger is not calibrated**.

| Step | Effect |
|---|---|
| The rate of each template for its target | `configuration_push` 9 of 10. But 5 of 10 faults without a trigger got a likely one, mostly of a neighbour. |
| The rate of all changes at the same distance | 4 of 12, of which 3 were changes of the faulty service itself, just before the onset |
| A neighbour's change as a mechanism | `change_of_client` 1 of 12: the trigger had 90%, and the cause stayed at the callee. |
| Instead, the trigger moves a share of the plain mechanism | 5 of 8 |
| A restart passes its probability to the tool's record before it | `changed_environment` from 3 to 6 of 8 |

## Releases of neighbours

The old comparison sampled the current window, which has no old version once the rollout is complete. The new one samples the time around the onset, and compares "the trace
passes through the version" with "a fault started at some time". Seven families went from 29 to 69 of 70.

That also blamed a harmless release that replaces all instances at the onset, which has the same data as a harmful one, and which the tests forbid. So the time counts only with
support: healthy traces through the old version, healthy traces that avoid the service, or errors of decoding. Rollouts of a few seconds are then often only an alternative:
42 of 48 on new seeds. The Bayes factor says that blaming them would be right more often, if harmless releases are not planted at onsets.

## Cost: three wrong guesses

`bench investigations --scale 0.005 --services 240 --incidents 6 --cases service` on three nodes of a loaded machine, in CPU-s for each round of 200. Other work on the engine
entered between the rows, so the share is the better figure.

| Version | CPU-s | Share of the search |
|---|---|---|
| Without changes | 5 to 8 | |
| One search for each request, of all services, with a cache of parsed records | 55 to 79 | 56% |
| One search for each incident, of its services and the tools, reused while its indexes are equal | 17 to 21 | under 1%, and 7% with own windows |

- A bound of 8,000 rows was expected to be rarely reached. Request logs such as "release mandate committed" reached it every time.
- A cache of parsed records was expected to suffice. It held 3,500, and every search evicted them.
- Names were expected to find tools cheaply. `card-vault` and `feature-flags` are ordinary services, and on another fleet the search still took 33%. Reading only their 20
  rarest statements, and matching neighbours exactly, cut a search from 3,039 to 1,129 rows. The benchmark was not repeated after that.

A new record costs about 40 µs. One read of all services remains, of their record counts, once for each epoch and 10-minute range with an incident.

## Result

On six new seeds of 22 families, the first cause has the location and the trigger in 115 of 132. A change that does harm minutes later was the likely trigger in 1 of 6,
and a possible one in 4 more. One of six faults without a trigger got a likely one.
