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
| Quotes in reports and incidents | As before: the collected values and the rules are masked. | Removing all quoted text in the erased services and times. One card number would empty every postmortem of a service. Its saving of about 350 lines is not made, and `truncation_masks_unmatched_text` remains. |

## Cost

`incomplete` is more frequent: any tenant with `label_replace` gets it for an erasure that includes metrics. A templated label of an alert no longer gets its source's mask, so that alert starts anew.
The catalog keeps the transitions of concurrent erasures, because the log of 0.6.0 must replay. No timing was measured.
