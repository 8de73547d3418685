# `--snapshot ''` read without a pin

Status: fixed

Found by an independent model tester. After a failed `id=$(epochstore snapshot create)`, a query read the newest epoch and exited with 0.

**Cause.** An empty value was the flag's default. So it was for `--tenant`, `--url`, `--commit-token`, `--cluster-id` and others.

**Fix.** Commands that print a result refuse an empty argument or flag value, except for `--cursor`.

**Unchanged.** Long-running commands, whose flags come from templates. The HTTP API takes an empty `snapshot` for none, because
the released Go client sends `snapshot=` to `/api/v1/origins`; each response names the snapshot that it has read.

**Cost.** A script that passes an empty value for a default must omit the flag.

**Test.** `TestEmptyValueSelectsNoDefault`.
