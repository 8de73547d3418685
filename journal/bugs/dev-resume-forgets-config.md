# A resumed development cluster forgot its configuration

Status: fixed

**Found by** an independent model tester.

**Symptom.** Resumed with only `--data-dir`, it accepted requests without a key and split its cold tier over the bucket and a new simulator.

**Cause.** `dev.json` did not have the file.

**Fix.** It does, as an optional field. A cluster that has no simulator directory is refused without `object_store.url`, which covers
directories of 0.3.0.

**Test.** `TestResumedClusterKeepsItsConfiguration`.
