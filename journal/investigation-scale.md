# Investigations in a fleet of 4,000 services

## Problem

On 24 machines at full scale, with 3-minute windows and empty caches, a round of 200 investigations did not finish in 3 minutes, and ingest fell
to a quarter. One node had scanned 1.27 billion rows.

The wrong guess was that short windows mean small workloads. To be exact on them, the engine read raw metrics up to 400,000 points per service, and
sampled traces tenant-wide twice. A full-scale service has about 360,000 points in two such windows, so nearly all 4,000 took the raw path. A sample
of traces still scans every span. And a node whose call to a home node failed did that node's work itself, with empty caches.

## Options

| Option | Verdict |
|---|---|
| Divide the limits by the size of the request's scope | Equal screenings of different requests would get different cache keys, and the scope is unknown until it has been screened. |
| Divide them by the tenant's service count | Chosen. It is a function of the snapshot and windows, and known first. |
| Screen a cheap overview first, then details of candidates | Not built. Both are in one encoded summary, so the cold read is the same, and a fault seen only in one metric has no overview. |

Large fleets also follow peer attributes before they sample traces, and a failed home node's services go to their next home.

## Result

Accuracy with 150 and 300 services, from summaries alone, was 19 of 19, and the recorded incidents stayed at 34 and 35. These changes were made
together, and their gains in latency were not measured separately.
