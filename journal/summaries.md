# What a summary holds

## Problem

Two 15-minute windows hold 88 million records at 1/100 scale, and an investigation has about 15 ms of CPU. Summaries are built at every flush,
so they must also cost tens of nanoseconds and a fraction of a byte per record. They must be a function of the records alone, or an answer
would change when parts merge.

## Options

These were weighed by estimate. Only the chosen layout was built and measured.

| Question | Rejected | Chosen |
|---|---|---|
| Time resolution of spans and logs | Minutes only. A window of 37 s, as in the recorded incidents, has no whole minute, and an onset needs finer cells. | A row per minute with six fixed 10 s buckets. A merge adds arrays. |
| Duration histogram | One per 10 s bucket: six times the memory, about 63 KB per service and minute. | One per minute, two bins per octave. Each bucket has a sum of logarithms, which gives a geometric mean that outliers cannot move. |
| Version in the keys of operations and templates | It multiplies rows during a rollout, and the explanation reads raw records anyway. | Version and host only in the small instance table. |
| Cumulative counters | The newest value per host and minute: 15 times the rows to screen. Increases computed at flush: they depend on how points are divided into parts. | The sum over all hosts, with a sum of hashes of the series. Equal hashes in two minutes prove that the difference is an increase. |
| Call edges | A MinHash sketch of span IDs in every row. Callers would need the sketches of all services. | Peer attributes, and a join of a small sample of raw spans, shared per epoch. |

## Measured

`go test ./internal/summary -bench Build`: 5 minutes of 4 services at the per-service rates of the full load, sorted, built and encoded.
Three runs on a shared AMD EPYC machine under a load average of 70, after the builder was made linear.

| | ns per record | Bytes per record, after zstd |
|---|---|---|
| Metrics | 39–44 | 0.063 |
| Spans | 53–63 | 0.18 |
| Logs | 12–15 | 0.029 |

A flush has one host of each service and 30 s of data, so its rows reduce far less than these. In a profile of the first version on 24 machines,
summaries were 6.2% of a node's CPU, half of it building metric rows.

## What went wrong

- The identity hash makes a minute's increase unknown whenever any host starts or stops. The first demo named its release without evidence from
  metrics, because the rollout covered most of the 5-minute window. Now the engine reads raw points if under half of a window is known.
- Whole minutes hide a fault of the last 30 s. Of 57 runs, half of them with such late onsets, 5 missed a full pool or a failure counter. Raising the limit for
  raw points from 20,000 to 120,000 and screening a new fault's service again fixed those 5. For larger services the limit stays, and is documented.
