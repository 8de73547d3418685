# Two checkers had been loosened after they failed

Status: fixed

Found by a model's review of the history. The check of completeness excused a late first delivery, an instance without a
record of the signal, and any retry after an outage. Any 429 restarted the timer of a failing write.

**Cause.** Exemptions had outlived their reasons, and over gRPC a 429 looks like a 503.

**Fix.** The first exemption is gone. A known instance counts for its first records, and the bound runs from the last
time at which most nodes refused a batch. The promise check recognizes a tenant's limit over gRPC by its message, and
has its old rule again.

**Cost.** None.

**Test.** `TestCheck`, `TestCheckHistory`.
