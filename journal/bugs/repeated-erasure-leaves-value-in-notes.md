# A repeated erasure was complete while notes had the value

Status: fixed

**Found by** an independent model tester (`repeated_erasure_leaves_value_in_notes`).

**Symptom.** After a canceled `--attribute` erasure, the next one found masked rows, collected nothing, and was `complete`.

**Cause.** A cancellation deletes the collected values with their key.

**Fix.** The canceled or interrupted erasure keeps a hash of each attribute's name, and a later one that overlaps it ends `incomplete` and says why, unless no derived record is stored.
Masking the notes before a cancellation ends would damage more after a mistaken start. Keeping the key would keep the values readable.

**Cost.** The quotes stay until they are erased by value, and every later erasure of that attribute and range is `incomplete`.

**Test.** `TestErasureKnowsThatACanceledOneHasDroppedTheValuesOfItsAttribute`.
