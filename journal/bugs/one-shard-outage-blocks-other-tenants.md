# A shard without a quorum failed other tenants' investigations

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A share of all investigations got 503 "store the result", although their tenant had no source in that
  shard.
- **Cause.** The result was written under one random source, whose shard was retried for 10 s.
- **Fix.** An attempt has 2 s, and the next one uses the next of the 8 sources. An attempt that failed can still
  commit, so the list ignores a repeated key.
- **Cost.** During such an outage an investigation takes seconds longer for each unavailable shard that it tries. A
  0.3.0 node lists a repeated key twice.
- **Test.** `TestPutUsesAnotherSourceIfAShardHasNoLeader`, `TestPutUsesAnotherSourceIfAShardDoesNotAnswer`,
  `TestListIgnoresARecordThatTwoShardsCommitted`.
