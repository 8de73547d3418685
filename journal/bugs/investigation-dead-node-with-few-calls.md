# A dead node with few calls was a fault of all calls

Status: fixed

**Found by** the accuracy case `cluster/cluster_outage/22`.

**Symptom.** The calls to the pods of one node were lost, and the cause was "a fault of the network, of DNS or of a proxy".

**Cause.** Calls without a handler were divided among the servers by the deficit of each client's calls. With a few calls for each client that is noise, although no
call of any client had reached the dead servers.

**Fix.** `findIdleServers` weighs the hypothesis that the servers without any call are down against a loss of the same share at each, and assigns the lost calls
with that probability. On ten fresh seeds each, outages, failed lookups and faults of a zone's network are all still right.

**Test.** `TestADeadNodeWithFewCallsIsNamed`, which was an expected failure.

**Cost.** None.
