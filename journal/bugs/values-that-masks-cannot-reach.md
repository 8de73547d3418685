# Values stay in senders' names, hashes, rollups and outside copies

Status: limit

**Found by** a review of the documents.

These were analyzed, and no fix was built. Their expected failures are `TestNameOfASenderIsMasked`, `TestMaskOfALabelConfirmsNoGuess`, `TestDigestOfAMaskedBatchConfirmsNoGuess`,
`TestFileIsTrimmedOnceItsOldestRowsHaveExpired` and `TestSearchAfterAnErasureStoresNoErasedValue`. The fifth case has none, because its copies are outside the cluster's files.

| Case | Why it stays |
|---|---|
| Source IDs, sessions, hosts and the instances of lifecycle facts are never masked. | They are the keys of deduplication and coverage. A keyed hash changes with a rule, so a retry after that change would be stored twice, and a stream would wait for its former name. An erasure that matches one ends `incomplete`, and so does one that has collected a value of a name in the stream tables. |
| An ingest key can test guesses against a masked label. | Equal values must get equal masks, or series would split. So whoever can write a guess and read its mask has that test, even without the tenant's key, which agents need to mask before their spool. An erasure's key is deleted. |
| Batch indexes have a hash of each payload as it was sent. | A retry must be a duplicate under any rules. A salt would be on the same disks, and a guess needs every other byte of the batch. |
| Rollups keep cells for two days after their rows, or a week if their node is lost. | A file has many tenants and is immutable, so [a shorter delay](rollups-outlive-retention.md) only multiplies its rewrites and uploads. No read returns those cells, and an erasure purges them at once. |
| An erased value stays in process memory, the bucket's versions and agents' spools. | Go does not clear freed memory. Versions are what restores a damaged object, and the store's credentials need no right to delete them. The cluster cannot reach an agent. [The manual](../../docs/erasure.md) lists what to clear. |
| A search for an erased value stores it in the audit log again. | The store would have to keep the value, or a guessable hash of it, to know it. A redaction rule masks it. |

**Cost.** An erasure that matches a sender's name ends `incomplete`.
