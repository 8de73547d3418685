# Alerts on the requests of proxies, and on burn rates, got no cause

Status: fixed

Found by an independent model tester, before the release of 0.6.0.

**Symptom.** A release failed 60% of its requests. Alerts on counters of ingress-nginx, Envoy, Linkerd or a load balancer, and on burn
rates, said that no cause was found and that the report's faults did not explain them.

**Cause.** The fix of [unrelated causes](alert-gets-cause-of-unrelated-fault.md) classified a condition by its metric's name alone.

**Fix.** `classifyInput` also uses matchers that separate outcomes, a range that marks a counter, and the names of responses and service
level indicators. Other metrics still get only a cause that accounts for their change, and the incident says that the report's faults may
be unrelated. Accepting every unknown metric would bring the earlier bug back.

**Cost.** The classification is by names and matchers, so an alert on an unrelated metric such as `*_responses` can get the cause that harms its service.

**Test.** `TestAlertOnTheRequestsOfAProxyGetsTheCauseThatHarmsItsService`.
