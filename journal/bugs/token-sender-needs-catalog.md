# A sender with a sign-in token got 503 without the catalog

Status: fixed

**Found by** an independent model reviewer of the promises. It was a regression from before the release: writes need only a shard's majority.

**Symptom.** Three of seven nodes kept a shard but not the catalog. They stored the batches of an API key, and none of a token.

**Cause.** Only the catalog had the [sign-outs](starting-node-accepts-revoked-token.md).

**Fix.** A sign-out passes the [fence of redaction rules](../redaction-fence.md): a majority of each shard's voters saves its index. A node without a lease asks the majority of any shard, and needs the catalog only if that knows of a later sign-out.
Before `finalize-upgrade` there are no sign-outs to confirm.

**Cost.** A sign-out takes 250 ms longer, and gets 503 while most voters of a shard are unreachable, although it is stored. A node that has missed a sign-out cannot tell whose it was, and refuses all tokens until it reaches the catalog.
An isolated node takes 3 s longer to answer a token with 503. A node asks the voters that it knows of, so it can miss a sign-out if most of them have been replaced, and are cut off with it.

**Test.** `TestNodeWithoutTheCatalogConfirmsTokensUnlessItLacksASignOut`, which failed without the fix.
