# Faults at the full load

## Questions

One machine cannot answer these, because its nodes share cores and a disk: a failed zone frees processors for the others.

1. At the full load per node, with 200 users and a second tenant, do investigations and ingest continue while a zone is cut off or destroyed, while a
   node is slow, and after all nodes restart? If not, what binds?
2. With a disk per node, what do five voters cost against three in CPU and acknowledgement latency?

Nine four-core nodes at 3/8 of the load find the bottlenecks of one node and answer the second question. The targets are for 24 nodes, where a fleet-wide
investigation waits for the slowest of more nodes, so they are measured there.
