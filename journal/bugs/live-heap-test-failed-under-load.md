# The test of reservations failed once under load

Status: fixed

Found by the project's own tests. `TestReservationsCoverTheLiveHeap` failed once at a load average of 75, and its message
was lost.

**Cause.** Most likely [unreserved log bodies](grouping-by-body-reserves-too-little.md), which were fixed later and had
the same rate of one in five runs. Eleven runs since then passed, at load averages of 50 to 90, nine of them with the whole
cluster on one or two cores. The highest case, `exports`, reached 70% of its limit: a stalled export does not reserve its
lists of rows.

**Fix.** The first baseline now waits for the release of the flushed rows, which had hidden about 60 MiB.

**Failed attempt.** A second test sent all kinds of request at once to nodes with Go's memory limit, and compared their peak
resident memory with the budget. They reached 945 of 1,024 MiB, also on one core. But that is the limit at work: with a
pool four times as large the result was the same, so the test was dropped.

**Second fix.** The allowance of 64 MiB hid two omissions: the lists of rows of an export, and the compiled regular expressions of native filters, which take up to
25 MiB a request. Both are reserved now (`TestRegularExpressionsAreReserved`). Each sample collects twice, so that pooled buffers do not count, and the allowance is 8 MiB a node.
With the ratio of 1.25, a full pool then stays within the 12% of the budget that are uncounted.
