# Redaction, and the erasure of derived data

## Problem

In a trial of 0.4.0, only a Collector's processor kept card numbers out of the store. A shard's log replicates the payload as it was sent, and the agent
spools it, so masking decoded rows would be too late. Rollups, the lookup index, reports, incidents and alert states copy values from rows, and an
[erasure](erasure.md) has to reach those too.

## Masks

| Question | Chosen | Rejected, without a build |
|---|---|---|
| What replaces a value | `[REDACTED]`. In origins, series and keys it has 64 bits of an HMAC, as letters. | One mask merges series, so counters would mix and points collide. An unkeyed hash of a card falls to 10⁹ guesses. Keeping the last digits leaves less erased. |
| Where | The shard's leader rewrites the protobuf payload, decodes that, and logs it. Every protocol passes there after its conversion. | In the decoder, each replica needs the rules, and the log keeps the value. The receiving node often does not decompress a batch. |
| Retries | The digest and the route are those of the payload as sent. An agent passes that digest on. | A digest of the masked payload makes a retry new, or 409, after a change of rules. |
| A masked host | Its unnumbered batches go to a shared source. Removed rules are remembered, so a retry is looked up on both routes. | A renamed numbered stream has a gap for ever. Looking up both routes of all batches for an hour after each change costs every sender. |
| A leader without the catalog | A forwarded batch names the receiver's revision, and the leader answers 503 until it has that. | Rules in a local file are stale after downtime. |
| An agent without the cluster | It keeps the last rules, and answers 503 to card numbers if it has none or knows that they are outdated. Digits inside 1,000 or more hexadecimal ones do not count. | Refusing those too broke `agent_spool_disk_faults`, whose tenant has no rules: 15% of random lines of 16,000 hexadecimal digits contain a card number, and an SDK drops what is refused for long. Release 0.5.0 therefore spooled cards. Refusing everything (`--require-redaction-rules`) breaks first starts of tenants without rules. Masking cards unasked destroys order numbers. An encrypted spool needs its key on the same disk, or loses acknowledged batches in a crash. |

A pattern masks only groups named `value`, because `(\d{4}-){3}\d{4}` would otherwise leak. The rest of a malformed record is dropped, because it would stay in the log.

The card finder needs an issuer's prefix and length beside the Luhn check, so no Unix time or date matches. It skips fractions, UUIDs and hexadecimal IDs.
About 4% of random numbers of 16 digits still match, by the share of the prefixes. A card inside a longer run of digits, or in base64, does not.

Holders of a tenant's key, which are the nodes, backups and ingest keys, can test guesses against a masked label. An erasure's key is deleted. The batch
index keeps a hash of each payload as it was sent.

## Cost

`BenchmarkPayloads`, in MB/s of the simulated fleet's payloads on one core of a busy machine. Single runs, which vary by a quarter.

| Step | Logs | Spans | Metrics |
|---|---|---|---|
| Decoding, for comparison | 510 | 380 | 400 |
| Cards, parsing every field | 400 | 480 | 550 |
| Cards, parsing only around candidates | 1,020 | 1,450 | 1,970 |
| One attribute, before and after | 720, 2,280 | 380, 2,430 | 560, 2,740 |
| One pattern, before and after | 330, 6,800 | 230, 4,760 | 370, 5,840 |

The candidates come from one pass over the raw bytes: bit masks of digits and of varint bytes, and `IndexByte` for the rarest byte of a key or of a pattern's literal.
Building the masks is 55% of the card rule. It has no vector instructions, with which the roofline would be that of `IndexByte`, about 6 GB/s.
A pattern without a literal, such as `\d{9}`, makes all rules parse every field.

CPU-seconds of three nodes for 14.7 million records of `loadgen --start -6m --duration 5m --constant-rate` and `admin compact`, in alternating runs:

| Rules | Only cards have candidates | All have |
|---|---|---|
| None | 73, 74, 78 | 79, 75, 77 |
| Cards | 76, 83, 83 | 76, 77, 76 |
| Cards, an attribute and a pattern | 88, 99, 96 | 74, 78, 72 |

The card rule is the same in both columns, so it costs from 0 to 12%; the benchmark predicts 4%. Almost no batch had a match. One that has is also compressed again, which was not measured.

## Derived data

| Data | Design |
|---|---|
| Rollups | A replica turns the changed services and times into gaps whenever it passes an epoch of a change, so no result depends on the erasure's hook. A purge then rewrites the files without unreadable cells, and replaces the packs. Masking their keys in place was rejected: templates, limits on keys and counters' streams are functions of the rows. |
| Caches | They are keyed by parts or by versions of cells. Those of investigations, which identify rows by their count, also have the epoch of the last change. |
| Lookup index | Its hashes of 12 digits are guessable, so the runs of the changed or expired minutes are dropped and built again. |
| Reports, incidents, alert states | They are rows of internal tenants, and are rewritten like any. Their writers mask too while the erasure runs. Alerts get the masks of their series, and so continue. Masks in JSON keep times, IDs and the store's own numbers, so that it still decodes. |

## Wrong at first

- Four digits, a space and a time in milliseconds counted as a grouped card, in 152 of 100,000 lines. A later group now has at most 12 digits.
- An attribute's value was found in a report only beside its key, but reports say "Version 1.4.2 of checkout". The scan now collects up to 256 values of each
  rule, encrypted. Deleting all reports of the time was the alternative. The limit suits the attributes that reports quote without a key, which have few values.
- An erasure was `complete` beyond that limit, and with the value in a rule file. Both now end as `incomplete`. Masking a rule file would change what alerts.
  A value in an annotation also kept the erasure in `deleting_copies`, because each evaluation copied it again. Truncated values remain a known issue:
  a pattern's prefix cannot be told from other text.
- Internal tenants had rollups, whose templates kept the values of audit records. They now have neither rollups nor a lookup index.
- A given value was not found as `Jos\u00e9`, and an attribute not in a JSON body.
- One automaton for an attribute's JSON value with nested containers was too large, so only its key has one.
- The rollup test passed without the gaps of an attachment and without the counters' horizons, until its absence and its order were changed.

Parse caches and freed memory keep values until they are overwritten, where no API reads them.
