# An empty snapshot ID read without a pin

**Found by** an independent model tester.

**Symptom.** After a failed `id=$(…)`, `?snapshot=$id` and `"snapshot": "$id"` read the newest epoch, so reads that were meant to share a
snapshot did not. `--tenant ' '` selected the default tenant, because HTTP trims a header.

**Cause.** An empty value counted as an absent one.

**Fix.** The command line refuses a blank flag value.

**Undone.** The HTTP APIs answered 400 to an empty ID. That broke the Go client of 0.3.0, the fault suite's senders, and Grafana with an
unset variable, which all send one to mean the newest epoch. It also missed the usual slip, because curl omits an empty header. So an empty
ID is an absent one, and each response names the snapshot that it used.

**Test.** `TestEmptyValueSelectsNoDefault`.
