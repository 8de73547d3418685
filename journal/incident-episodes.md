# Episodes of incidents

An incident had one start, one end, one set of findings and one hold. Each new firing overwrote some of them, which gave five wrong answers
(`bugs/incident-*.md`). Nodes of 0.5.0 read and rewrite the same JSON during a roll and after a rollback, and drop the fields that they lack.

| Option | Result |
|---|---|
| A new list `Episodes`, written from cluster version 6 | The bugs stay until the upgrade is finalized, and two formats need code. |
| That list without a gate | One note through 0.5.0 deletes every earlier episode. |
| Earlier episodes as `Entries` | 0.5.0 keeps them, but takes them for a person's edits, which prevents merges and fills the limit of notes. |
| Earlier episodes as further elements of `Alerts` (chosen) | 0.5.0 changes only the first element with a key, and keeps, shows and masks the others. |

Earlier episodes are stored as investigated, because 0.5.0 marks only the first of a key and would investigate them without end. The cause of
each episode and the other findings are new fields. Without them an incident falls back to its one set of findings, and keeps the links to all
reports.

The state of a rule group uses the same approach for undelivered episodes, in the opposite order, since 0.5.0 takes the last of equal labels.
