# A pushed line was not found by its own labels

Status: fixed

**Found by** an independent model tester (`loki_push_changes_labels`).

**Symptom.** Stream labels such as `trace_id` or `detected_level` could not be selected. An upper-case ID was not found as sent, and of two keys for one field only the later was stored.

**Cause.** LogQL always reserved the names of record fields, and the encoder dropped an attribute once it had set a field.

**Fix.** A stream keeps such labels. On a line, only a field with another value takes the name, so that counts by level equal those of the rollups. The encoder prefers the key that
LogQL shows, and drops an attribute only if the field reproduces it. Epochs before cluster version 6 keep the old labels.

**Cost.** A push with such metadata needs an [amendment](loki-retry-across-roll-is-stored-twice.md).

**Test.** `testdata/sent_labels.txt`, `TestLokiMetadataIsStoredAsAFieldOrAnAttribute`.
