# One decision for resends

This describes 0.6.0. In 0.7.0, [only the identity decides](identity-decides-duplicates.md).

## Problem

`duplicate` must mean that the rows are there, and an exact retry must be stored once. The batch index says only that a batch was once applied. Release 0.5.0
had four searches for the rows: for a lost index, for expired times, for a former route and for a restore. Each had its own trigger and its own answer to a
partly stored batch, and none knew of recoveries, abandoned nodes, damaged objects or masks. Testers showed seven ways to drop or double a resend.

## Decision

`findDoubtLocked` tells whether the index's answer is in doubt, and `compareRows` then finds the stored rows. The batch stores exactly the others, by the
list of refused rows that a log entry already has.

| The index | In doubt if | Searched parts |
|---|---|---|
| Has the key | Rows of its times have expired, are in a stated loss, have no copy, or have only an object | Up to the epoch of the key's file |
| Lacks the key of a used sequence number | A file is lost, or key and rows can be gone together | Up to the epoch of that file |
| Lacks the key | A file is lost | Likewise |
| Lacks the key | A backup has rows of its times, and it continues no restored stream | The restored ones |

A stream that a recovery has set back takes an old number for the next. So a numbered batch that can precede a recovery or a backup is looked up like any other.

A row is missing only if no part that can return has its time and service. Beside an abandoned part or a damaged object, the batch gets 503 until the part
returns or the operator accepts its loss. Metric points are compared after the tenant's current and former rules have masked both sides.

In the last two cases the batch can be new, so equal rows count only if they identify it. Otherwise it is stored after a restore, as any batch without an
identity is, and gets 409 beside a lost index, where it probably is a retry.

## Options

| Option | Decision |
|---|---|
| Delete a lost part's keys from the index | Rejected. A file has no log positions, merges mix flushes, and retention removes part of a batch. |
| Trust a key that is newer than the loss | Rejected. A merge of index files gives old keys a new epoch, and it does nothing for a restore. |
| Report missing rows as rejected, as before | Rejected. No stock sender sends those again. |
| A second key of the digest alone, for new sessions | Rejected. Old backups lack it, and it cannot tell a repeated line from a resend either. |

## What the model found

`TestResendsStoreEachRecordOnce` runs random sends, resends, flushes, merges, expiries, recoveries, lost logs, abandoned parts, corrupt objects, their return, erasures, changes of
rules and limits, backups and restores against a shard and the real search. After each request it counts every record. Some batches have a record without a time or of a far future.
2,000 seeds pass, and 150 run in the suite. `TestMaskedSeriesStandsForNoOtherSeries` does the same for metric points under changing rules.

- The rows of one origin and 5 s were taken or left together, so that an equal line of another batch would not count. A resend under a lower limit divides such
  a group, and the next one doubled it. A row with a time finer than a millisecond now counts by itself.
- A retry under lower limits claimed the records that it could not decode, although their object was corrupt.
- So did one whose first attempt had rejected fewer records, but not none.
- After a restore, the first resend made a source known that the backup's table lacked, and its later batches were not compared.
- A batch that only advanced its stream forgot the rejections of its first attempt.

## Mistakes

- Abandoned parts and damaged objects counted as lost, and the model never returned one. Both can return, and the resent rows then existed twice.
- Every retry whose rows had only an object was searched for. After a restore that is every retry, and 14 kinds of sender got 550 refusals from the four search slots in
  3,287 resends. A row that the search failed to recognize would also have doubled, where the index alone was right. Such a retry now only checks that the
  objects and blocks are intact, and shares each check for 2 s.

## Cost

A retry of rows with only an object reads their blocks, and [waits up to 2 s](bugs/retry-of-cold-rows-needs-the-bucket.md) for a bucket that is down. The retry of a resend that stored only some rows forces a flush.
New batches pay nothing, except within the times of a lost index or a restore.

## Limits

- An equal line of another batch can stand for a lost one if all lines of that origin and 5 s are equal too. The resend [reports that](bugs/equal-row-stands-for-lost-row.md), unless its other found rows identify it.
- After a restore, a batch in a new session with one coarse time and under four different bodies is stored again. It is the same request as a repeated line.
- Records without a time cannot be found once the index with their arrival time is lost.
- A record without a time that a resend has stored again is doubled by the next, if only the index of that resend is lost, and a merge or a restore has since
  raised the epoch of the first.
- A label that two different rules have masked has two hashes, so the point is stored again. So is one that an erasure has masked, once that has left the catalog's bounded list.
