# Loki's push API

**Problem.** pino-loki, Promtail and Alloy got 404, so a migration from Loki needed a Collector beside every sender.

| Option | Outcome |
|---|---|
| A third stored format, decoded by every replica | Rejected unbuilt. It needs a cluster version, and its own redaction, source derivation and agent support. |
| Convert to OTLP on the receiving node, as for OTLP JSON | **Chosen.** It works beside 0.4.0 and through the agent. The conversion takes 265 to 275 ns per 100-byte line, for JSON and for protobuf with its decompression (`BenchmarkLokiConversion`, on a busy AMD EPYC). |

The digest of the converted bytes identifies a retry, so the conversion sorts labels and must never change.

**Identity.** Coverage and investigations need a service and a host, so the converter adds `service.name`, `k8s.pod.name` and the like. As ordinary resource
attributes they would be labels too, and `sum without (pod)` would still split by `k8s_pod_name`, unlike in Loki. The resource therefore lists them in `loki.derived_keys`,
and LogQL hides them. Deriving the identity in the decoder was the alternative, but `block.ParseIdentity` reads resources in routing, deduplication and coverage too.

Grafana's Kubernetes chart sends `pod` as structured metadata. Each run of entries of one pod becomes a resource, which can expand a request; the result is limited to 64 MiB
and is what the tenant's rate counts.

**Tried with** pino-loki and winston-loki (JSON and protobuf) on a three-node cluster: 500 lines each, with exact counts by level. Promtail and Alloy were not run.

**Differences from Loki.** Equal lines with equal times in one request are all kept. `Content-Encoding: deflate` means zlib. The deprecated `/api/prom/push` is absent.
