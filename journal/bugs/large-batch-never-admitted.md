# A large batch got 429 for ever

Status: fixed

Found by an independent model tester. A body of 48 MiB was refused on an idle node of 1 GiB. On a node in use, every
batch above its class's limit was.

**Cause.** Such a batch needed its class to be empty, and the router's reservation for the same request was in it.

**Fix.** Each of the two ingest classes admits one oversized batch while the others hold at most a quarter of it. What
that batch holds beyond half of the class does not count against others, so a slow one stops no other tenant.

**Cost.** Beside an oversized batch, others can use up to 10% of the node's budget.

**Test.** `TestOneOversizedBatchRunsBesideSmallOnes`. `TestOversizedRequests` had asserted the refusal beside a request
of 3% of the class, and now does beside 31%.
