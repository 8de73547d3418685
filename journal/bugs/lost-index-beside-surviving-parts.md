# An accepted loss of objects left resends and compactions failing

Status: limit

**Found by** independent model testers.

| Symptom | Cause | Fix |
|---|---|---|
| With one older part left, every batch of a lost index got 503 for good. | The index was skipped only if all parts up to its end were lost. | The leader searches the surviving parts for the batch's rows, by time, origin, series, body, span ID and attributes. Without a match it stores the batch, and otherwise answers 409 with the count. |
| A numbered resend got 409 for "a different payload". | Its stream had passed the number. | Without surviving rows it is stored unnumbered, in the session `<session>@resent`. |
| `admin compact` failed once a new part shared a window with a lost one. | The planner took every object for readable. | A merge first checks its objects for an accepted loss, and the planner then omits those parts. |
| A missing batch index could stay out of the status. | The request ended before the retry timeout that queues a verification. | A canceled read of a whole file queues it too. |
| A leader without `object_store.url` could not skip a lost index. | It could not ask the bucket. | It asks another node. |

One failed lookup also made an object lost, although a new one can be invisible. That now takes two, `retry_timeout` apart.

Two suspicions did not hold. A part inside a manifest file was never skipped, because the manifest counted for it; the search now looks inside.
A corrupt index was reported, but only at the scrub's next pass, within a minute.

**Remaining.** A record without a time gets another time in each attempt, so its rows cannot be found. If its index is lost on all replicas too,
such a batch still needs the loss of all older parts. That is part of `damaged_object_has_no_other_copy`. Since write-through, it concerns only an index that is older than `tiers.warm`,
or that was just restored. A new batch with equal lines is the same input, so storing it would double a retry.

**Cost.** One listing for each merge of objects. After a loss, the first resends get 503 for up to three times `retry_timeout`, and each reads the
time column of its services.

**Since 0.6.0,** [one decision](../resends.md) replaces this search, and a partly stored batch stores its missing rows.

**Test.** `TestRowsDecideWhetherABatchOfALostIndexIsStored`, `TestStoredRowsAreCountedInAllSurvivingParts`, `TestCompactionOmitsALostPart`,
`TestObjectThatBecomesVisibleIsNotLost`, `TestDamagedBatchIndexIsReportedAfterOneRead`.
