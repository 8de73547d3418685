# Slow nodes that stay in service delay the others

Status: limit

**Found by** models, in the runs of [slow nodes](../slow-nodes.md). No answer is wrong, and a test could assert only a duration.

| Delay | Why it remains |
|---|---|
| A client that ignores `/ready` | The node that it has chosen must receive and answer the request. |
| An isolated node is ready for 5 s | Sooner, it cannot tell its isolation from an election, during which all nodes would be unready. |
| A packet loss of 5% | It adds about 10 ms to the mean round trip, which is the threshold. A lower one would degrade nodes for noise. Investigations kept a p99 of 1.4 s. |
| Both replicas of a rollup partition are slow | Any other node would have to scan the rows. |
| One saturated node | Work moves away from it only where another node has the data. Overdue requests then [get 429](queued-reads-have-no-deadline.md). |
| A frozen data directory | A thread in an uninterruptible system call outlasts any exit. |

**Cost.** None: no fix was made.
