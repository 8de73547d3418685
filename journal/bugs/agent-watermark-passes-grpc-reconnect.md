# The agent's watermark passed the backlog of a gRPC client that had not reconnected

Status: fixed

**Found by** an independent model tester (`grpc_reconnect`). 0.5.0 has it too.

**Symptom.** An agent was down for 130 s behind a Collector with the exporter `otlp` and all defaults. 50 s after the restart, the outage was `complete` with none of its spans, which arrived up to 56 s later.

**Cause.** The watermark stood still for the [Collector's backoff](agent-watermark-passes-collector-backoff.md). Before that, a gRPC client waits for its own reconnect, whose delay grows to 120 s with 20% jitter.

**Fix.** That delay stays below the time for which the client has failed. So a restart also holds the watermark for the downtime, up to 144 s. The downtime is the age of the session files, which an agent touches each second while it holds no watermark.
At first it was that of the directories. Any batch of a short run then ended the downtime, as another tester found.

**Cost.** After a long downtime or an upgrade, the windows of that host become `complete` after 194 s instead of 50 s, also if no application uses gRPC, unless `--grpc-address` is empty. Three unsynced updates of a file's time each second.

**Test.** `TestRestartHoldsTheWatermarkUntilGRPCClientsHaveReconnected` failed without the fix, and has a short restart and a first run as its opposites. With real Collectors and a downtime of 200 s, none of six windows was `complete` early, where all had been.
