# A pod that was deleted during failed scrapes never ended

Status: fixed

**Found by** an independent model tester.

**Symptom.** Windows after its deletion stayed `unaccounted`.

**Cause.** Its only staleness marker was that of the failure.

**Fix.** It ends at the target's first successful scrape after the marker, once that scrape is 50 s old and no request has listed the pod. It counts as having run until then, because a stall gives the same data.
Rejected: accepting the scrapes of another target, which can describe another cluster.

**Cost.** None.

**Test.** `TestPodEndsAtTheFirstScrapeAfterAFailure`. Its predecessor failed without the fix.
