# An empty snapshot ID read without a pin

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a failed `id=$(…)`, `?snapshot=$id` and `"snapshot": "$id"` read the newest epoch, so reads that were meant to share a
snapshot did not. `--tenant ' '` selected the default tenant, because HTTP trims a header.

**Cause.** An empty value counted as an absent one.

**Fix.** The command line refuses a blank flag value.

**Undone.** The HTTP APIs answered 400 to an empty ID. That broke the Go client of 0.3.0, the fault suite's senders, and Grafana with an
unset variable, which all send one to mean the newest epoch. It also missed the usual slip, because curl omits an empty header. So an empty
ID is an absent one, and each response names the snapshot that it used.

**Conclusion: the HTTP behaviour is not a bug.** The API page of 0.3.0 names `go doc ./client` as a reference, which says of `OriginFilter.Snapshot` that
"Empty selects the newest epoch", and that client sends `snapshot=` for it. The page promises identical bytes to a read with an ID, and 404 for an unknown ID; an empty
value names none. A mistaken empty ID has the same bytes as that documented request, so no rule can refuse one and keep the other.

**Tests.** `TestEmptyValueSelectsNoDefault`. `TestEmptySnapshotIDIsAbsent` keeps the documented behaviour.
