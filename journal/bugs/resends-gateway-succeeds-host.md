# A gateway's first watermark made it the successor of a host that it never carried

Status: fixed

**Found by** an independent model tester.

**Symptom.** The logs of a host that sent them itself stalled, with errors. 15 s later the gateway of other hosts began to declare watermarks. The host
was `retired`, and an investigation gave `no_anomaly` without a gap.

**Cause.** A source that declares watermarks is an instance, which starts at its first one, and any new instance can succeed a stopped one.

**Fix.** A declaring source that has carried origins of the service, or spread batches, without watermarks is no further process. It succeeds no open
instance but those of the host with its name, which is how a host moves to its own agent.

**Cost.** If a host's replacement sends through such a gateway, the host needs a closure or the evidence of the request rate.

**Later.** The fix [missed new gateways](new-gateway-replaces-stalled-host.md), and
[barred a new instance](late-first-watermark-is-no-successor.md).

**Test.** `TestFirstWatermarkOfAGatewaySucceedsNoOtherHost`.
