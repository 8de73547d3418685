# Listings of alerts and answers of MCP tools reserved no memory

Status: fixed

**Found by** an independent model tester.

**Symptom.** With 18,000 alerts and 200 users on the Alerts page, nothing was refused, and a node with a budget of 2,048 MiB
passed 2,730 MiB. Twenty MCP queries of long lines reached 1,007 of 1,024 MiB.

**Cause.** `ListGroups` and `handleStatus` copied, encoded and decoded all alerts for each request without a reservation. The
reservations of an MCP tool's inner request ended before the tool decoded the response.

**Fix.** Both nodes of a listing, the MCP transport and reads of incidents call `admission.ReserveResponse`. Plain `Reserve` was
rejected, because a listing cannot be narrowed, and one above the limit of a request would never succeed. An owner's refusal is
passed on instead of falling back to the record log. Cost: in a storm, concurrent listings get 429. They share no fetch, and
`exclude_alerts` still applies only afterwards. The parsed rule files of all tenants remain outside any reservation.

On a busy machine, all 200 listings of a burst were then refused, because each held a part of its memory. Listings now queue for up to 5 s, by the size of their tenant's last one.

**Test.** `TestBurstOfLargeListingsIsNotRefusedWhole`, seen to fail without the queue, `TestConcurrentListingsStayWithinTheMemoryPool`, `TestToolHoldsMemoryForItsResponseUntilItsRequestEnds`.
