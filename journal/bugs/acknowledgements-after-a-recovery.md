# Lost nodes acknowledged batches after the stated gap

Status: fixed

An independent model tester recovered one zone while the two others ran on behind a partition. They acknowledged batches for 2 to 3 s after
`admin recover` had returned, and the times of those lost records read `complete`.

The recovery waited for its fence only if the lost nodes had written a backup. It now always waits 15 s, and ends the gap after that.
Nodes that reach neither the survivors nor the bucket cannot be fenced, so the runbook says to power them off.
The same tester then lost records of a sender whose clock was 20 s ahead. The hour after a loss is now at best `estimated`.

**Tests.** `TestNoWindowWithinTheClockSkewAfterALossIsProvenComplete`, `TestFenceNodesOutlastsThePollOfALostNode`.
