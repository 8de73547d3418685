# Retention under wrong clocks and wrong settings

**Problem.** The retention clock started from one node's time at `admin init` and never went back, so a clock 500 days ahead at that
moment deleted every later record. `retention: 13m`, meant as months, deleted everything at once.

## Clock

| Option | Decision |
|---|---|
| Follow wall time backward at once | Rejected. After a short rewind, the clock would need ten times the error to recover, and ingest would refuse current records as future ones. |
| Step forward after a long disagreement | Rejected. It turns a lasting wrong clock into a loss. |
| **Seal with the median of the nodes' clocks; set the clock freely until the first epoch; delete by the earliest clock** | Chosen. |

The clock steps back once wall time has been behind it for an hour more than they had agreed, which repairs a cluster that was created
with most clocks ahead. One created with most clocks behind still deletes late.

A correction of clocks that were behind at the creation gives the catalog the same seals as correct clocks that jump ahead. Following
it at once would, in the second case, reject every current record as past retention, which senders do not retry. So the store accepts too
much for an hour, and the status states that as `clock_jump`.

Part IDs also started from that wall time, so a backup of such a cluster could not be restored into a correct one. They now start at
a random value, and an import raises them.

## Settings

A minimum (`tiers.hot`) catches `13m` but not `13d`, so the catalog keeps each replaced policy for a grace period. Hiding the data
meanwhile would show the mistake sooner, but needs a second kind of visibility in every plan; the data stays readable instead. Ingest
uses the longer period too, or late records would be lost to the mistake.

The parser walks the YAML tree beside the Go types, so every duration and number gets the same checks and the error names the key. Of 28
rewritten forms of a sample file, none was misread; tabs, non-breaking spaces and a Markdown fence are refused.

## Restore

A restore trusted one listing, took an old backup, and deleted the newest when repeated. A fixed wait is too long for S3 and too short
for a slower store, and a mutable "latest" object is as stale as a listing. The restore now writes a marker, waits until it is listed,
and then half as long again. A repeated restore deletes nothing.
