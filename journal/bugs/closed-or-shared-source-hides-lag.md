# A closure or a second Prometheus hid a lagging host

Status: fixed

Found by an independent model tester. An anonymous gateway's `X-Source-Closed` retired hosts that another gateway
carried. Two Prometheus servers that scraped `localhost:8080` were one origin.

**Cause.** A closure applied to every origin of a shared batch, or of the host's stream. An origin had no part of its
sender.

**Fix.** An anonymous closure ends only the origins of a batch with one host. The instances of remote write include the
stated source. Servers without one still share equal labels, because nothing marks a label as external.

**Cost.** An anonymous sender of several hosts cannot close them. Instances of a named Prometheus are listed as
`INSTANCE@SOURCE`, and a lost one of a redundant pair is awaited for 15 minutes.

**Test.** `TestAnonymousBatchSpeaksOnlyForItself`, `TestEachNamedPrometheusHasItsOwnOrigins`.
