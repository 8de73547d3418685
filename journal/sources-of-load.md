# Sources of load, business failures and the chain

## Problem

A report ended at the saturated component, or at a counter of declines. On the new suite `sources`, the engine named the source in 0 of 32
overloads, and the values of a business failure in 0 of 2. No report said how many requests had failed.

## Design

**Flows.** The rollups have each service's requests and its calls to each peer, by operation. The search starts at the blamed component, and goes to
the caller with the most added work, for as long as that caller's own requests give half of the logarithm of the rise. It reads no rows. Following whole
traces instead was not built: it needs the spans of all upstream services, and no query could replay its figures.

**Retries.** A retry follows an unsuccessful attempt, so retries never raise the number of successes, whereas load does until the component is
saturated. The test is on each prefix of the rise, because goodput later collapses under both.

**One search for values.** "This segment has risen and the rest has not" has the deviance of the segment's own rise as its likelihood ratio. A wider
segment dilutes it and a narrower one omits a part, so the best of all records, single values and pairs is the answer, less 2 ln of the candidates.
With Poisson counts it finds a customer, and with binomial ones an issuer. It runs on sampled rows, because `attr.*` in a query omits keys with over
1,000 values. `BenchmarkFindSegments` takes 38 ms for 8,000 records with 5,000 customers, on a loaded machine.

**Outcomes without rollups.** Counting declined spans as rejections in the rollups would cover any fleet, but would change stored summaries and the
service overview. A probe of 1,500 records instead finds the services that have outcomes. That is too few for a large scope. It also
took 9 to 22% of the CPU time of `bench investigations` with 160 services, against under 2% for flows and breakdowns, and at the full load each read of rows
involves every node. So a large tenant is probed only where its rollups have a sign: a counter, or a template that says "declined".

**Failed requests** come from a request counter if there is one. A stream that appears during the incident starts from 0, since SDKs create a series with
its first event. Spans are scaled only by a stated probability.

## What each step gave

The source is named, in the same 35 overloads (seeds 1 to 5, without routes):

| Step | Right |
|---|---|
| Flows, senders, caches and sizes | 16 |
| Upstream retries trimmed, a pool followed to its datastores, callers inheriting the load, rare senders first | 28 |

Those four were not measured one by one.

On seeds that had informed nothing, the first cause had the source or the values in 64 of 78 faults (11 to 16), and after further changes in 21 of 28
(41 and 42), each time with one spurious cause. 2 of 36 and 0 of 12 harmless cases had a cause. Single values were right in 10 of 10 business failures, and
pairs in 6 of 10 (21 to 30), where 2 of 20 harmless cases had a cause from chronic error logs.

## Wrong guesses

- The walk first went as far upstream as any rate had risen. Callers retry after the saturation, so it ended at them, and blamed a retry loop for a cold cache.
- A new operation was taken for a source. Stock Redis and PostgreSQL clients record `dial` and `connect` spans once their calls fail, so two recordings of
  the live fleet got a wrong cause with a probability above 0.9. No generated case had shown that.
- Any value but the most frequent one of a key such as `status` counted as a decline. A healthy public recording logs `status=1` for success.
- Any counter of errors started the probe, which took 14 to 22% of the CPU time of `bench investigations`.
- A doubling of the demand at the onset was enough without a sign of a limit. Healthy public recordings have such doublings, and 6 of 120 injected faults were lost.
- A message that only declined requests have counted as a segment that had always been bad, so an outage was taken for a new mix.

## Limits

A small segment is missed unless the declines of all segments rise by 30%. Without client spans, retries after timeouts look like added requests,
and an unrelated flood at the same time is then blamed.

In a first-in, first-out queue a request with 30 times the work waits as long as any other. `triggers/costlier_requests` had 0 of 4 right. The time between
departures would show the work, but head sampling hides most departures, so that was not built.
