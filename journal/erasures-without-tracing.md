# Erasures without a trace of copies

## Problem

0.6.0 applied a tenant's rules to each masked row to find the labels that they derive, and tracked which of several concurrent or canceled erasures had which values.
Eight known issues came from that. Some ended `complete` with a copy, and others stayed `incomplete` for ever.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Concurrent erasures | A queue for each tenant. Only the deletion of copies overlaps, because that is most of the 3 to 5 minutes. | Refusing the second one, which would leave new batches unmasked. |
| A cancel | It ends the scan, and the later phases run. A second one ends all, for a lost key or a mistaken pattern. | No way out. Restores interrupt erasures anyway, so the flags for an early end had to stay. |
| Labels that rules derive | They are never masked. The status names each rule that can copy, and each recorded label that overlaps a collected value. | Only listing rules, which misses a deleted one. Masking every equal label, which destroys unrelated series. |
| Rules that are gone before the erasure | The catalog and its backups keep one time for each tenant and signal: the last replacement or deletion of a file with a copying rule. An erasure of earlier rows states it, and is `incomplete`. | Keeping the names: one can contain the erased value, and the list has no bound. Matching any substring of a value: that misses respelled copies. Letting the time lapse with the metrics: incidents can outlast them. |
| A repeat with other rules | It names any earlier erasure of its rows that has left a label, or has left quotes if the repeat depends on collected values. | Comparing values, which are deleted by then. Counting every `incomplete` predecessor: after the edit of a rule file, no repeat could be `complete`. |
| Quotes in reports and incidents | As before: the collected values and the rules are masked. | Removing all quoted text in the erased services and times. One card number would empty every postmortem of a service. Its saving of about 350 lines is not made, and `truncation_masks_unmatched_text` remains. |

## Cost

`incomplete` is more frequent: any tenant with `label_replace` gets it for an erasure that includes metrics. A templated label of an alert no longer gets its source's mask, so that alert starts anew.
It stays so after that rule is deleted and its labels are erased, unless `--start` or `--signal` excludes what the rule has read. Removals before the finalization are unknown.
The catalog keeps the transitions of concurrent erasures, because the log of 0.6.0 must replay. No timing was measured.

## Other derived data

| Data | Why it keeps no value | Evidence |
|---|---|---|
| PromQL results and graphs | The key has the IDs of the parts, a masked part has a new one, and each node clears the cache before the end. | `TestCachedPromQLResultsLoseAnErasedLabel` |
| Hourly digests | They have only row numbers, times and sample values, and a masked part does not copy them. | Code review |
| Keys of IDs and attribute values | A masked block gets a new filter, and the lookup index discards the runs of the changed times. | `TestErasureDeletesTheRunsOfItsParts`, and code review for the filter |
| Continued ticks and reviews | Neither continues from a record of an epoch before the end of the row scan. | Code review |
| Hints | They have only a tenant and a service name, in memory. | Code review |
