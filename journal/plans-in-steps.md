# Plans in steps of time

## Problem

A plan expanded every manifest file of its range before the first row was read, and kept the decoded files, outside the memory budget. The newest 100 logs without
`start` took 33 CPU-s and 6.6 GB over 120 days in 0.6.0. Over 13 months, the request would end the node.

## Options

| Option | Result |
|---|---|
| Copy the selected entries out of each file | The peak falls to 1.6 GB, and the time stays. Kept, as part of the solution. |
| Reserve the plan's memory, and refuse | Safe, but the most common request would fail. Kept as the bound of one step. |
| An iterator over parts in time order | Not built. Parts overlap in time and merges replace them, so each consumer would need its own rule for when a time is complete. |
| **Steps that divide the times** | Chosen. Each row belongs to exactly one step, whichever part holds it, and a step is an ordinary plan. |

A request with a limit starts with 1,024 parts, and each further step has eight times as many, up to 131,072 or an eighth of the request's memory. A manifest file counts as
1,024 parts beside those that it lists, so the first step reads none. Requests without a limit start at the largest size, and all but long ranges of large tenants take one step.

**A lookup precedes the limit.** Otherwise a search for one trace ID would ask the lookup index once for each step. A substring can be frequent, so its first step is small,
and only the later ones follow the index.

The metamorphic test of queries also runs with steps of a few parts, and requires equal results.

## Measurements

`bench catalog` has the 13 months of manifest files at the full load's count, and times the newest 100 lines of 15 minutes and of 13 months.
In one run of a9edded3 with `--nodes 3 --cores-per-node 8 --duration 20s`, on an idle machine, the medians were 2.6 and 4.8 ms, and the p99 27 and 31 ms. The catalog had 24 million files, and a node
at most 4.0 GB. That ratio of 1.8 is of latencies, and the target of 2 is of CPU time. 0.6.0 was not run on this layout. A run takes about 7 minutes.
