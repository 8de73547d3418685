# The full-size runs of 0.7.0

Each run has a question that five nodes on one machine cannot answer, because there every step asks few nodes, and no machine is slower than the others.
[Where the time goes](where-the-time-goes.md) has the table of the latest.

## Run 1

**Question.** With own windows projected, no limit in front of them, and partials delivered before the cut: what is the p99 on 24 machines, which step
is last, and how long does a tick take? Do header-only followers save the bytes that they save on one machine? Does the load signal stay off on healthy machines?
