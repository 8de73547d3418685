# Measuring accuracy on a live fleet

## Problem

The engine of 0.2.0 was right in 209 of 209 simulated incidents, and mostly wrong on real senders. A simulator has only the irregularities
that its author thought of. [The live fleet](../docs/live-fleet.md) runs stock SDKs, a Collector, Prometheus, PostgreSQL and Redis.

## Options

| Question | Options | Choice |
|---|---|---|
| Isolation of faults | One fleet, with faults in turn: 18 × 11 minutes, and each baseline holds earlier faults. One fleet per fault: 12 minutes, at 0.3 cores each. | One fleet per fault. A fault that follows another is therefore not tested. |
| Rescoring | Keep the cluster's data and pass windows: does not test the default windows, coverage or ingest. Record the requests and shift their timestamps. | Record, at 1.2 MB a minute. Replays gave the live grade in all 12 checks that were compared for wrong answers. |
| Replay of 60 healthy checks | A tenant for each check: 1,350 CPU-seconds and 7.7 minutes for 49 checks. A tenant for six checks, in real time: 230 and 3.3. One run each, on a loaded machine. | A tenant for six checks |

## Results by commit

| Engine | Machine | Development faults at 2 and 5 minutes | Healthy checks with a cause | `inconclusive` |
|---|---|---|---|---|
| 45b5555 | Shared, load average 230 | 10 and 8 of 12 | Not valid | |
| 7eb4828 | Idle | 12 and 12 | 4 of 120 | 8 of 120 |
| 774acce | The same recordings | 12 and 12 | 0 of 120 | 8 of 120 |
| 774acce | A healthy recording that informed no rule | | 0 of 120 | 11 of 120 |

Six faults were written after 774acce, and their expected causes before their only run. Three were right in both scopes, one only fleet-wide,
one had only the service, and one blamed another service. The perfect score on the development faults thus overstates the accuracy.

## What real senders showed

- go-redis sends `CLIENT SETINFO` on each new connection, which Redis 7.0 refuses. A rolling restart looked like a failing dependency.
- Three "service started" lines of a restart later looked like a log template that had vanished.
- A stopped process's delay falls before its server span starts. It shows only as the gap between client and server spans.
- Three Go instances lost 4 of about 90 metric exports. The first guess, that coverage allowed too little for a 60 s interval, was wrong:
  the recording has 120 s gaps. A race with the Collector's idle timeout is likely, but not confirmed. One lagging instance makes the verdict `inconclusive`.

## What failed

- On the shared machine, `nice -10` did not protect the fleet. The healthy median rose from 23 to 175 ms, and the engine blamed single services.
- Ports above 20,000 collided with outgoing connections on hosts whose ephemeral range starts at 16,384.
