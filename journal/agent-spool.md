# The agent's spool

The sequence numbers, deduplication and watermarks below are [superseded](agent-batch-ids.md).

## Problem

The agent must acknowledge an application only after the batch is on disk, must never reuse a sequence number for other
content, and must stay within a disk limit. A host of the target fleet sends about one batch every two seconds.

## One file per batch

| Option | Assessment |
|---|---|
| The node's write-ahead log | Group commit and segment recycling solve a problem that one batch every two seconds does not have. A corrupt segment would end the whole log. |
| An own segmented log | Needs torn-tail recovery, a read cursor and compaction. |
| One file per batch, written by rename | Chosen. A file is complete or absent, corruption costs one batch, and the directory listing is the index. Two fsyncs per batch. |

Only the last was built; the choice rests on the rate, not on a measurement.

The sequence is the file's index, assigned before the first send, so no counter has to be kept in step with the files. The
newest file is never deleted. The price is that a permanently refused batch leaves a hole in the sequence, which the agent
fills with an empty batch. The same device handles a corrupt file: if the empty batch gets 409, the original had been stored.

## Deduplicating the application's retries

The store recognizes a stock exporter's retry by a hash of the payload. An agent in between breaks that: if it dies after the
fsync and before its 200, the exporter resends, and the batch gets a second sequence number. So each file carries the request's
digest, and delivered files stay for 5 minutes. The end-to-end test kills the agent at every 37th request, at varying
offsets, takes two of three nodes down meanwhile, and compares exact counts.

That test first took 41 s. It restarted only one of the two killed nodes, and a restarted replica waits 30 s for a silent
member before it votes. With both restarted it takes 8 to 10 s.

## Watermarks

The agent cannot know what applications still hold. Deriving the watermark from record times makes an idle host look
uncovered, which is the case that the agent exists to fix, so it is the spool time minus a configured delay. That statement
is false in two foreseeable cases: after the agent was down, and after it refused a request. In both, applications hold old
records, so the watermark stands still for 30 s, the default maximum backoff of OpenTelemetry exporters.

## Records that the store rejects after the agent's 200

The agent cannot predict every rejection. It does not know the tenant's retention, attribute and series limits, nor the
store's clock before its first contact. Such records were counted and deleted.

| Option | Result |
|---|---|
| Answer 503 until the first contact | Defeats the spool when a host boots during an outage, and covers only the clock |
| Retry the batch until it is accepted | One record of the year 2099 blocks the signal, and the store deduplicates the retry |
| Quarantine without a bound | A tenant at its series limit has a rejection in every batch, and fills the disk |
| Quarantine in the spool's free space (chosen) | Covers every reason. An eviction is logged and counted. |

The file records how many rejections the application was told of, so those do not use the quarantine.
