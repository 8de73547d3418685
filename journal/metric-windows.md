# Reducing each window's metrics once

## Problem

A service has about 500 metric series, and a round of 200 investigations pairs a few whole-minute windows in 4 to 12 ways. The metric step took
about 780 µs for each pair and service, of which 500 µs read the 15,000 summary rows of both windows. At 167 services per node, that is 0.5 to
1.6 CPU-seconds of a budget of about 4.

## Options

`BenchmarkScreening`, one run each on a shared machine (load average about 30).

| Design | One window, µs | One pair, µs |
|---|---|---|
| Read the rows of both windows for each pair | | about 780 |
| Cache each window's range per series; read the rows of only the series that left it | 663 | 613 |
| Cache each window's cells too, as float32, and expand only those series | 637 | 176 |

**A wrong guess.** The second design assumed that few series leave their range and that cost follows rows. Many do leave it: maxima over hosts and counters with
a few events a minute are noisy. Their rows are scattered, so each was a cache miss, where the first design read sequentially. It was not committed.

The third is in use. Four windows and four pairs cost about as much as before (3.3 against 3.1 ms). Six more pairs, or the same baselines a minute later, cost less than half.
It takes about 100 KB for each service and window.
