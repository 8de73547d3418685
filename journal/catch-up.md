# Catching up is no burst

## Problem

After a zone outage at the full load, a tenant with one log line a second held the main tenant below its normal rate for 8 minutes. The
[burst limiter](admission.md#a-rate-limit-from-the-commit-latency) had three flaws:

- The usual rate was a two-minute average of what was stored, so it fell to 22% in an outage of 3 minutes.
- The latency that it took for harm was mostly that of the limited tenant's own batches.
- Its only lower bound came from that average.

## Options

| Option | Result |
|---|---|
| Freeze the average during refusals and silence | Not built. In the observed outage, ingest first ran at half its rate without a refusal by this shard. |
| **Keep the highest average, and let it halve in 40 minutes** | Chosen. It needs no knowledge of why the rate fell. |
| Credit the missing bytes, and never limit a tenant with credit | Not built. A tenant that was idle could then delay the others for minutes. |
| Measure the other tenants only in the bursting shard | Not built. A tenant with one source is in one of 96 shards, and shares disks with the others. |
| **Each leader counts the slow commits of tenants within their usual rate, and broadcasts a delay** | Chosen. A limit needs that report and contention in its own shard. |
| Max-min fairness | Not built. Beside a small tenant it leaves the burst all of the capacity, which multiplied the quiet p99 by 10. |
| **An equal share of the highest rate of the burst; all quiet tenants have one share together** | Chosen as the lower bound, with twice the usual rate. |

## Results

`bench burst --duration 20s --limits 0`, alternating on an idle machine with 32 cores. The new version also has five voters, so the runs do not
separate the two changes.

| | 0.4.0 | New |
|---|---|---|
| Burst stored, of 20x | 2.7 / 2.7 / 2.6 | 3.9 / 2.9 / 3.1 |
| Quiet p50 during it, ms | 3.0 / 2.3 / 2.2 | 11.9 / 3.6 / 5.1 |
| Quiet p99 before it, ms | 5.2 / 3.5 / 3.1 | 4.1 / 3.7 / 4.0 |
| Quiet p99 during it, ms | 33.0 / 31.2 / 31.5 | 35.0 / 32.5 / 33.0 |

The quiet tenant was never refused, but its median is worse. On this machine, neither version kept the p99 within twice its normal value.

After a pause of the senders for 4 minutes, beside a tenant with one line a second, 0.4.0 stored 0.54 to 0.84 times the normal rate. The new limiter refused
nothing. That run stored only 0.69 to 1.68 times the normal rate, at a load average of 116 on 32 cores.
