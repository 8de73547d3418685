# One of many hosts that fail alike is named as the dependency

Status: fixed

**Found by** an independent model tester, as a regression of [naming a peer by its URL](investigation-peer-named-by-url.md).

**Symptom.** Calls to 400 subdomains, 6 shards or 12 addresses failed alike, and an arbitrary one was the only cause.

**Cause.** Each host was an origin, and the first origin is kept whatever its share.

**Fix.** `poolURLHosts` keeps a host only if it has 80% of the excess of the service's calls by URL. The others form one origin without a name, whose
cause is the calling service "in its calls to a callee", and whose evidence selects no host.

**Test.** `TestOneOfManyHostsIsTheDependencyOnlyIfItAloneFails`, which failed without the fix.

**Cost.** Two unrelated hosts that fail at once, and that only URLs name, are not named either, as in 0.5.0.
