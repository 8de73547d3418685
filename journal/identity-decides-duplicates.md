# Only a batch's identity decides `duplicate`

## Problem

Release 0.6.0 [compared rows](resends.md) whenever the batch index was in doubt. A merged row has no batch identity, so equal lines of two batches could not be told
apart. Each fix added a rule about timestamps, masks, decoder versions or merge boundaries, and six known issues remained, five of which lost or doubled lines
silently. After a restore, a repeated log line with a new batch ID was dropped as a `duplicate`.

An exact retry must still be stored once after every recovery and restore, and `duplicate` without rejections must mean that the rows are there.

## Decision

The shard decides about each record from the key and the catalog's time ranges. It reads no stored row.

| The index | A removed part can have had the record | A surviving part from the attempt's epoch or earlier has its time | Result |
|---|---|---|---|
| Has the key | No | | Stored |
| Has the key | Yes | No | Stored again |
| Has the key | Yes | Yes | Rejected |
| Can have lost the key | | No | Stored again |
| Can have lost the key | | Yes | Rejected |

A rejection is honest, but no stock sender acts on it. Three rules keep it out of the ordinary recovery, in which two of three machines are lost:

- **A batch index file has three copies,** also on disks too full for the third file of a part. So a double loss takes no key from its rows, unless the third node was degraded at the write.
- **A recovery deletes the index files of a lost flush.** Its batches then have neither rows nor keys. The files of spilled streams stay.
- **An index file is not merged** until its flush is merged or has an object.

The retry of a resend finds a key, a loss and a surviving part: its own. So a batch within the times of a loss or an expiry is stored with a *removal stamp*, a hash of
the cluster ID, the last of those losses and the count of the retention's changes. A retry that finds the current stamp is a `duplicate`.

Before a resend stores rows that an absent part can have, it makes that absence final. The object then returns only if the operator accepts duplicates. A part that
0.6.0 left with a resend, or in the middle of its return, is treated alike, with commands that 0.6.0 already had.

## Options

| Option | Decision |
|---|---|
| Reject every record in the times of a loss, as the design review proposed | Rejected. A recovery states a loss for all tenants, so every resend after it would be rejected. |
| Put an index file on the nodes of its flush | Rejected. The rows are merged and uploaded before their index is, which then has the two files alone. |
| Compare the epoch of the key's file with that of the loss, without a stamp | Rejected. A merge of index files raises their epoch, and a restore replaces it. |
| Use the service ranges of parts too | Rejected. An erasure or another decoder version can have changed a stored service, and the record would double silently. |
| Skip the check of cold objects | Rejected. Between the loss of an object and the planner's next pass, a resend would be a `duplicate` without its rows. |

## What the model found

`TestResendsStoreEachRecordOnce` counts every record after each request. It now also accepts the loss of objects and returns them. With every third seed, only flushes, logs
and whole clusters are lost, and no valid record may be rejected.

3,000 seeds pass, and the suite runs 150 and those that have failed.

- The stamp first had the count of the losses. A retry under lower limits has a narrower time range, in which a new loss gave the same count.
- A resend that stored only some rows, or only advanced its stream, put the key into a second flush. When a recovery then deleted the first flush with its index, the key
  remained, and the retry was a `duplicate` without rows. The former now has an index record that makes every loss count, and the latter writes no key.
- A key in memory answered without a check of abandoned parts, and for a retry of which the limits rejected every record.
- A retry under lower limits took its own rejections and those of the first attempt for the same records. Beside a loss, both now count.

## Result

Three processes with 36 shards took 2,592 batches by ID and by sequence, in a build without the spare third file of parts. Two were destroyed, and `admin recover` gave up
23 flushes with 531 batches. After a resend of all, each batch was stored once, and no record was rejected. With the spare file, the same run loses no flush.

The change deletes about 2,800 lines and adds 1,300, and in tests 2,000 and 700.

## Cost

- After the loss of a merged part or of an index, 0.6.0 stored most missing records exactly. Those whose times a surviving part of the tenant and signal covers are now
  rejected. In a large tenant, whose windows are divided by service, that is nearly all records of one lost object. The sender can store them under a new ID, with duplicates.
- One resent record keeps a whole returned part omitted.
- A resend under a new identity after a restore is stored twice.
- Each index file has a third copy on disks without spare capacity too, and those that precede a loss of their times are never merged. Neither cost was measured.

## Limits

- Rejections are counts. If limits and losses have rejected different records in different attempts, a count can be too high.
- A numbered batch whose records were all rejected gets 409 if its flush is lost, and it is resent under higher limits.
- A record without a time, in a batch with an ID whose index a recovery has lost, is stored again unless another record of the batch is rejected. The alternative rejects every new such batch.
- A further loss in its times, or any change of the retention, outdates a stamp. The retry of a resend then reports rejections, although its rows are there.

## Independent check

Three nodes in virtual time took logs, spans and points from senders with sessions, with IDs, and with IDs but no source. Each body was sent under two identities, and had
two equal records and a cold one. Every resend was sent twice, and each body's records were counted before and after.

`TestIdentityDecidesDuplicatesAcrossRestores` has four restores with changing shard counts, one of them straight after a resend. In three, the first resend added exactly the 108 records
from after the restore point, and in the last, whose backup had everything, none. No second resend added a record, none was rejected, and each new identity was stored.

Six further runs deleted objects of parts and batch indexes at random, accepted the loss and resent. Each then took more batches, was restored and resent again. They are not in the suite,
because their losses vary and each takes 20 to 60 s. No record was stored twice, and each missing one was reported as rejected.

| Deleted | Loss accepted | Records | Stored again | Missing | Rejected | Rejected after the next restore |
|---|---|---|---|---|---|---|
| About a sixth | While running | 351 | 105 | 15 | 30 | 222 |
| About a third | While running | 351 | 60 | 9 | 18 | 102 |
| About half, later returned | While running | 351 | 51 | 12 | 24 | 102 |
| All | While running | 351 | 351 | 0 | 0 | 378 |
| About a third | At a restore | 405 | 63 | 54 | 160 | 190 |
| All | At a restore | 405 | 405 | 0 | 0 | 378 |

- A batch whose rows are missing can be a `duplicate` with rejections. The promise holds only for one without.
- A restore outdates every stamp, so nearly all records that a resend has stored are then reported as rejected. A sender that follows the message doubles them.
- A cluster restored from a backup with lost objects needs its own acceptance, which the status does not name. Two first runs stopped at that 503.
- The remedy of `object_omitted` still said that only records without a time double. All resent ones do, and it now says so.

`TestColdTierOnSimulator` and `TestRestoredStreamTellsANewBatchFromAResend` changed only what a new session means. Other tests accept more, all of it under Cost and Limits or in the docs:

- Without a restore point, `TestRestoredClusterLosesNoBatchThatResemblesARetry` expects an exact retry to be rejected, and its new batches need `accept-duplicates-`.
- With two of three seeds, `TestResendsStoreEachRecordOnce` permits any rejection after the first expiry, or loss other than of a flush or a log. It also permits the 409 of a batch without rows, and no
  longer resends under new identities.
- The tests of a lost index expect rejections where they expected a plain `duplicate`, and those of a part's return without its resent rows are gone.
