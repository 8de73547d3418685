# Shared faults, and the telemetry of the blamed component

## Problem

Causes were chosen for each service and merged afterwards. Within one service the pod, the node and the zone divide the spans alike, so one fault gave
many causes. A database was known only by its callers' spans, and a service without spans ended the search. On the new suite `cluster`, the first
cause had the trigger in 33 of 112 faults, with 103 spurious causes.

## Shared faults

Package `infrastructure` takes one sample of up to 96 services, and groups the requests of each service and the calls of each edge. A hypothesis is a set of
instances and the end of a call at which they act. Its likelihood averages over four sizes of a fault, and each exposed but healthy group costs 1.6 nats.
A shared value competes with a greedy set of faults of single services, each of which costs 4 nats plus the logarithm of the number of values.
It has no weight of its own: it copies the features of the best local mechanism, and adds its log Bayes factor as `SharedServices`. The constants of
this model and of package `component` are set, not fitted.

A failed call without a handler does not record its target. Such calls are divided among the servers by the arrivals that each lacks.

## Components

A list of identifying keys would miss conventions, so one wildcard query counts the records of the services without spans by every attribute value, and
the values are matched with the address. Log templates are selected by rarity, and metrics by their change against the range of eight earlier steps.

## Results

Right first causes, with the trigger. The seeds differ between the columns, and the later run also has the timeline of changes.

| Families | Before, of 8 each | After, of 8 each |
|---|---|---|
| Zone network; node pool | 3; 3 | 8; 8 |
| Noisy neighbour; node fault; shared service | 0; 0; 0 | 8; 8; 8 |
| Pool behind a lock; rare log | 0; 0 | 7; 8 |
| Behind a service without spans: third party; release; its own fault | 0; 3; 0 | 8; 8; 8 |

After four harder families were added, new seeds gave 63 of 72, and no cause in 8 healthy cases. The author of the engine's change wrote these
families, so expect less on other data.

## What failed

- **A slow span was first one above its baseline's 90th percentile.** Real machines are busy, and all spans gain milliseconds. Two public controls
  became faults of the network, and a database that was 50 times slower was absorbed by one. A slow span now needs 10 to 25 ms more, and must be nearer to the fault than to its median.
- **Dividing lost calls by the deficits alone** turned a DNS failure of 6% of all calls into the fault of a zone: at that share the deficits are noise.
  They now count by their ratio of signal to noise. A [dead node with few lost calls](bugs/investigation-dead-node-with-few-calls.md) is found by its servers without any call.
- **Two bad instances share a zone in one case of three.** With twelve simultaneous faults that merged two of them. The requests of a zone now need three services.
- **Slow calls were expected to show a locked database.** A blocked statement has no span until it ends, so in a recording of PostgreSQL the spans were those
  of a leak. Only the database's own log and lock metrics tell them apart.

## Open

- A service without spans whose pool timeouts outnumber the messages that name its database, or that names it by IP address, is still blamed itself.
- `cause.service` of a node or zone is one of the affected services, because the field must be a service.
- Without spans, the healthy services are not read as a control group, so a node and its zone can be confused.
