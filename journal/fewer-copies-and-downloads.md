# Two files for a flush, and two downloads for an object

**Problem.** A flush had three files, although the log had its rows: 290 MB/s between 24 nodes, for parts that are merged within a minute. Each object was downloaded three times: after its upload, at the move to warm,
and before its last file was dropped.

## Flushes

With five voters and a bucket, a flush has two files, and the replicas keep its entries until the merge. If no file is readable, the leader replays them into a new part.

| Option | Verdict |
|---|---|
| One file and the log | Every failure of a leader would make its last minute unreadable for seconds, and no read could avoid a slow machine. |
| Two files and an object | It moves the bytes to the bucket, whose versions would keep every flush for days. |
| A local file and 4/3 of a copy in coded pieces | It saves two thirds as much, and needs a new file format. |
| The repeated flush keeps its part ID | Its bytes can differ between releases, and caches identify bytes by that ID. |
| **Two files and the log** | Chosen |

The costs are a log of up to three times the size, which a restart reads and a new voter receives, and 503 for the affected rows while both files are down and the flush is repeated. Neither was timed at the full load.

Two cases were missing from the first design:

- **A recovery gave up such a part although the log had it.** After a power loss and the loss of two machines, the rebooted disks count as old for 30 s, so `admin recover` restarts the shard. A simulation lost 100 rows that way,
  which 0.6.0 keeps. A recovery now keeps the entries whose payloads survive. A flush also records its term, because after a power loss no survivor need know that the last flushed entry was committed.
- **A pin reads the inputs of a merge for a minute,** when the log no longer has them. If their nodes are down, its plan now has the outputs.

## Objects

A move that keeps a file looks up the object's size. The downloads after the upload, and before the last file goes, are unchanged.

**Undone: trusting the ETag.** In e6a19454, an upload beside files read back one byte if the ETag was its MD5. That is the column *One download* below: half of the bucket's bytes while no part is warm,
and 2 to 4% of the modelled CPU time. But the fault model then had to trust what the bucket had confirmed, and not only what it had returned, and no promise may get weaker. The ratios of run 3 include that gain.

The price: silent corruption inside the bucket is found by the scrub or at that last move, and no longer at the move to warm. The first lookup ignored a response whose body was cut off,
and so dropped a file during an outage. An existing test found that.

## Each change alone

The runs are those of [header-only followers](header-only-followers.md#results). Each ratio is to the build without the change.

| Ratio | Two files | One download |
|---|---|---|
| Bytes between nodes | 0.90 / 0.90 / 0.90 | 1 |
| Bytes written | 0.90 / 0.91 / 0.90 | 1 |
| Bytes to and from the bucket | 1 | 0.51 / 0.51 / 0.52 |
| CPU time of the machines, modelled | 0.99 / 1.01 / 1.00 | 0.98 / 0.97 / 0.96 |

Two files saved no measurable CPU time there. Among five nodes, a merge finds fewer inputs on its own disk, and reads 60% more from others, which undoes a third of the saving. Among 24, it reads most of them
remotely either way. No part became warm in these runs, so the second saved download was not measured.

## What is still above its minimum

| Bytes | Finding |
|---|---|
| Merge inputs read remotely | On 24 machines they equalled the flushed bytes, so nothing is read twice. Each task of a merge reads a range of services from every input. No placement of whole files makes that local. |
| The second file of a flush | Divided by those ranges and stored on the later workers, it would save the remote reads: about 140 MB/s, and enough for the target of 0.60. It needs parts whose copies are pieces, and was not built. |
| Files read back after their write | 0.7% of the process CPU time. It stays, because it finds a failing disk before the log is released. |
