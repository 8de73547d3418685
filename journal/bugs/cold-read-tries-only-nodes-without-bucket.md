# A cold read tried only nodes without a route to the bucket

Status: fixed

**Found by** an independent model tester.

**Symptom.** With 3 of 9 nodes cut from the bucket, 3 or 4 of 35 cold reads got 503, and a retry chose the same nodes.

**Cause.** A read has time for three nodes that know of their outage, or for two that do not. The coordinator remembered no failure of a cold read, so that an outage of
the bucket would not move other work.

**First fix.** A node that reports an outage is the coordinator's last choice for objects for 15 s, and only for objects. In one run, most reads took under 0.1 s, and 2 of 35 got 503.

At the start of the fault, and when the nodes' own record of it expires, two of them could still each wait 4 s. Asking more nodes in turn would
make every read that much longer when the whole bucket hangs.

**Second fix.** After the first report of an outage, all other nodes read one byte of the object concurrently. Those that succeed are preferred for 6 s, and
a read that has failed gets one more attempt only if there is such a node.

**Cost.** Meanwhile, other nodes read a node's objects without its cache. During an outage, a coordinator sends each node up to one probe a second. The first read can take
8 s before it succeeds. Nodes of 0.3.0 answer no probe.

**Tests.** `TestRetryOfAColdReadAvoidsNodesWithoutTheBucket` and `TestColdReadReachesAThirdNodeAfterTwoTimeouts`, each seen failing without its fix.
`TestProbeFromBeforeAnOutageProlongsNoColdRead` keeps the bound for a bucket that hangs.
