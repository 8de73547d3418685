# Reading and backing up through an eventually consistent store

## Hedging

A cold baseline waits for its slowest request, and 1% of the simulator's requests take about 500 ms instead of 40.

Three alternating runs of 5,000 reads of 32 KiB, 50 at a time, against `objstore-sim` with its defaults, on a heavily loaded machine:

| | p50, ms | p99, ms | p99.5, ms | Maximum, ms |
|---|---|---|---|---|
| Retries only | 44, 44, 43 | 270, 282, 278 | 462, 580, 514 | 727, 772, 850 |
| Hedged after twice the median | 44, 44, 44 | 127, 126, 131 | 144, 144, 141 | 244, 275, 224 |

The delay follows a running median, because a mean would rise with the tail that it is meant to cut. minio-go's own retries are off:
they cover neither 404 nor a truncated body.

## Uploads

An upload is read back whole before any disk copy goes. That makes the request's SHA-256 redundant, so it is not computed. Writing and
reading back 1 GiB took 5.3 s, which is the visibility delay, and cost the client 2.2 CPU seconds (including generating the data) and the
simulator 4.4, with a peak RSS of 38 MB. The simulator has its own gofakes3 backend, which streams uploads to a file and sends
ranges with sendfile.

## Backup

The restored cluster adopts the objects in place, because copying 3.3 PB is no option. That makes two things dangerous:

- **A backup can list an object that a later merge has deleted.** Checking each object at restore would only report the loss. Instead
  the mover deletes an object only after a backup that began after its condemnation, at the cost of up to 30 s of extra storage.
- **A second restore would add rows that a merge has meanwhile rewritten.** The catalog imports each source cluster once, in one command.

The restore test passed against the simulator and failed against SeaweedFS 4.18: a query right after the restore found no rows. Imported
parts begin at the next epoch, and the simulator's visibility delay had hidden that `Restore` did not wait for it. A faster store can
expose bugs that a slower one hides.
