# When the client retries, and where

## Sequence gaps

The first client returned a 503 with `X-Expected-Sequence` as a permanent error. The reasoning: a stream has one batch in
flight, so if batch 60 was acknowledged and the store expects 60, it has lost data, and retrying cannot help. The agent
reacted by starting a new session.

That was wrong. With shard leaders changing under CPU starvation, the benchmark and the first full-scale run both ended on
`batch has sequence=61, but ... expects sequence=60`. A leader that has been deposed, and does not know it yet, answers from
old state. For the agent this was a path to a duplicate: an attempt with an unknown outcome is stored by the new leader, the
retry reaches the old one and sees a gap, and the batch is sent again under a new session.

| Option | Result |
|---|---|
| Return the gap at once | Ends healthy runs, and can duplicate a batch through the agent. |
| Retry without limit | An agent whose cluster was replaced would never deliver again. |
| Retry until every attempt for a minute has reported a gap | Chosen. Any other response restarts the minute. |

`TestTransientSequenceGapIsRetried` is the regression test. The load generator retries gaps without limit and shows them in
its progress line.

## Retry-After

`Retry-After` has a resolution of one second, and a source must be acknowledged again within 3 s of a node's death. Obeying it
on every 503 would spend most of that on a refusal that may concern only one node. The client tries each other node first,
25 to 50 ms apart, and obeys the header once all have failed. It always obeys it on 429, which concerns the tenant. In a
10-minute run at 1/100 load with five node kills (commit f551223), the slowest of 181,800 batches took 1.43 s, with 105 retries.

## Node choice

A failed node is avoided until `/ready` answers, instead of for a fixed time. With a fixed time, a paused node would get its
full share of requests again at each expiry, and each would wait for the 15 s timeout.

Rotation sends (n − 1)/n of the batches through a forwarding hop. The client remembers the node that the store prefers for
each source. It follows only URLs that it was configured with, so a response cannot redirect the API key.
