# A shard leader without the catalog stored batches as at the oldest cluster version

Status: fixed

**Found by** a model developer, in a review of every request and job of a starting node. An independent model tester had found the same cause in webhooks, lifecycle facts and sign-outs.

**Symptom.** The shard leaders restarted during an outage of the catalog. A numbered sender with watermarks, on a host that also had a sender without headers, got 409 for new batches. Once the catalog was back,
its stream expected the refused numbers, and every later batch got 503.

**Cause.** Such a leader accepts batches with watermarks by design. Its empty catalog had cluster version 0, so it did not select the session `@numbered`. By the code, it also
decoded like 0.4.0, and collected no lifecycle facts.

**Fix.** Until the catalog arrives, `State.GetClusterVersion` returns the version in `identity.json`. That is a lower bound, and a finalization needs every node up. Refusing
these batches instead would stop the agents for the whole outage. The redaction fence, for which a lower bound is not enough, asks whether the catalog is loaded.

**Cost.** None.

**Test.** `TestLeaderWithoutTheCatalogContinuesANumberedStream` got the 409 without the fix. `TestLeaderWithoutTheCatalogLearnsOfAnAcknowledgedRule` has an outdated saved version.
