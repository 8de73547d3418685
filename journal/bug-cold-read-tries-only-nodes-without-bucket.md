# A cold read tried only nodes without a route to the bucket (partly open)

**Found by** an independent model tester.

**Symptom.** With 3 of 9 nodes cut from the bucket, 3 or 4 of 35 cold reads got 503, and a retry chose the same nodes.

**Cause.** A read has time for three nodes that know of their outage, or for two that do not. The coordinator remembered no failure of a cold read, so that an outage of
the bucket would not move other work.

**Fix.** A node that reports an outage is the coordinator's last choice for objects for 15 s, and only for objects. In one run, most reads took under 0.1 s, and 2 of 35 got 503.

**Cost.** For that time, other nodes read its objects without its cache.

**Open.** At the start of the fault, and when the nodes' own record of it expires, two of them can each wait 4 s, and the read gets 503. Asking more nodes would
make every read that much longer when the whole bucket hangs.

**Tests.** `TestRetryOfAColdReadAvoidsNodesWithoutTheBucket`, seen failing without the fix. `TestColdReadReachesAThirdNodeAfterTwoTimeouts` is expected to fail.
