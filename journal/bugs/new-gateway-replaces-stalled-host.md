# A new gateway with watermarks succeeded a stalled host

Status: fixed

**Found by** a model, while fixing [a related bug](resends-gateway-succeeds-host.md).

**Symptom.** A host's logs stalled, a gateway with a new `X-Source-Id` began to declare watermarks, and the host was `retired` without a gap.

**Cause.** A batch with a watermark recorded its services but no hosts, so a gateway did not differ from the agent of a replacement.

**Fix.** Such a batch now has a hash of the one host of each service, or a mark for several. A stream joins those of its first 2 minutes. A source with
several hosts succeeds no other host, and one with a single host is as old as that host's oldest instance. Later hosts do not count, because they
would revive an instance that the agent of a node had rightly succeeded.

**Cost.** From cluster version 4, 5 bytes for each service in such a header and in its stream; earlier builds of 0.4.0 cannot read them.
A host without a closure whose replacement arrives through a new source together with other hosts needs the
evidence of the request rate.

**Open.** A stream that began before `finalize-upgrade` has no hosts, because 0.3.0 could not read them, and still counts as a new instance.
`TestDeclaringGatewayWithoutTrackedHostsSucceedsNoStalledHost` is an expected failure.

**Test.** `TestNewDeclaringGatewaySucceedsNoStalledHost`, `TestDeclaredStreamHasTheFirstHostsOfItsServicesFromVersion040`,
`TestRepeatedServicesAreKeptForAnotherHost`.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
