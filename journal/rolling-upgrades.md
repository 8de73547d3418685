# Rolling upgrades

**Problem.** RPC demanded equal versions, an unknown catalog command succeeded without effect, and nothing read an epoch's semantics
version, so 0.2.0 needed a full stop and changed pinned results.

- **One number** versions RPC, commands, formats and query rules. Separate ones would allow combinations that no release has.
- **An operator raises it.** The earlier rule, the minimum over all nodes, ends rollback at the moment the last node restarts.
- **An unknown command fails; it does not stop the node.** Stopping would let one early command halt every old node, again on each
  replay. Failing is deterministic only if the new build also fails, so it checks the command's version in the state machine. Decoding is
  strict, because an ignored field diverges as silently as an ignored command.
- **The data directory records the version.** Otherwise an old build would take newer formats for corruption and set its data aside.
- **Snapshots of 0.2.0 get 410.** This release changes filters, coverage, traces, labels and exports. Identical bytes would need a
  second copy of each, for the two hours after an upgrade that stops all nodes anyway.

The test's second build is the current source with a few textual edits through `go build -overlay`. Build tags would have put test
code into the product. The first run had 13 restarts, 4,866 batches and 4,235 repeated reads, and no violation.

## 0.4.0 to 0.5.0

Five nodes of the released 0.4.0, with API keys and so with the audit, rolled to 733658bc, back and forward again, and were finalized. Each roll killed one node.
0.4.0's `loadgen --verify` ran throughout: 18,542,352 records in 126,892 batches were stored exactly once, the slowest acknowledgement took 1.1 s, and an investigation
on each restarted node answered `no_anomaly`, 15 of 15. The first attempt ended early, because that `loadgen` stops when its freshness probe gets the documented
410 for a snapshot of the other release. It needs `--freshness-interval 0` during a roll.
