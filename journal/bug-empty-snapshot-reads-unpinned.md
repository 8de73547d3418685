# An empty snapshot ID read without a pin

**Found by** an independent model tester.

**Symptom.** After a failed `id=$(…)`, `?snapshot=$id` and `"snapshot": "$id"` read the newest epoch, so reads that were meant to share a
snapshot did not. `--tenant ' '` selected the default tenant, because HTTP trims a header.

**Cause.** An empty value counted as an absent one.

**Fix.** A request whose only snapshot IDs are empty gets 400, and a blank flag value is refused. Two callers send an empty ID on purpose and
keep working: Grafana, by its `User-Agent`, and `ListOrigins` in the Go client of 0.3.0, which sends all of its parameters.

**Cost.** Any other program that sends an empty ID must omit it. curl omits an empty header, which no server can detect, so the
documentation's example now uses the parameter.

**Tests.** `TestLoopbackRouter`, `TestEmptyValueSelectsNoDefault`, and the paths with an empty snapshot in `test/ingest/origins_test.go`.
