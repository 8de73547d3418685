# Completely full disks need an operator

Status: limit

**Found by** an independent model tester (`full_disks_need_operator`).

**Symptom.** If another program fills the disks of most nodes, writes get 503 until an operator frees space. Evicting a part needs a commit of the catalog, whose log needs space.

**Failed attempt.** Each node kept a ballast file of an eighth of its parts, and deleted it below 1 MiB of free space. Three nodes on file systems of 400 MiB were filled to the last byte, with and without it:

| Filled once | Without the ballast | With it |
|---|---|---|
| Idle | Writes resumed after 6 s | 6 s |
| Under load | 8 s | 6 s |
| During a bucket outage of 70 s | The catalog went on, and all parts were evicted. Writes stayed refused, 4 MiB short of the log's reserve. | The same, but its few MiB let writes alternate between 200 and 503. |

So the log's preallocated and spare segments already carry the catalog through a single filling. A program that goes on writing takes those, and would take the ballast's space too, as it takes that of evicted parts.
The file was not kept.

While no majority can write, an acknowledgement cannot be durable, so 503 is the only right answer.

**Cost.** None: the ballast file was not kept.

**Test.** `TestAllDisksFullIsReportedOnEveryInterface` shows that every interface names the disk. `TestGroupCommitsWhileMostDisksStayFull` is expected to fail, and
shows that the group resumes once one disk has space.
