# A symptom-first engine

## Problem

The engine of 0.2.0 was right on its simulators and mostly wrong on real senders, because any series that moved could become a cause. On recordings of
a fleet with stock SDKs it was right in 28 of 96 checks and named a cause in every healthy one. It also screened every series of every service, five
times for a request without windows.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What can start a cause? | Only harm. Other changes are mechanisms of harm, or observations. | More thresholds for each kind of metric |
| Which windows? | One timeline whose cells grow with age. Each series finds its own last step and is compared with the cells before it. | Trying several pairs of windows, which costs a screening each and fails once the incident fills the baseline |
| Where does harm originate? | A vote: each sampled bad request is followed to one span, and the baseline's votes are subtracted. | Subtracting the totals of calls from those of requests. It cannot see parallel calls, cancellation, pool waits, or a delay between two services. Not built. |
| Is a small slowdown harm? | It is *provisional*, and counts only if a host, version or attribute has it. | One threshold. A rolling restart took requests from 6 to 17 ms, more than a simulated bad host adds to its service's mean. |
| Where do figures come from? | They are computed from the evidence rows. | Printing the detector's levels, which cover other cells than the query |

The engine did not get smaller: 10,200 lines against 8,500, with the new metric detectors and distributed sampling. It lost its result caches.

## Runs

**All of this data informed the rules, so these figures overstate the accuracy elsewhere.** No rule names any of it. "Replay" is 16 recordings of a
model-written, model-labelled fleet, each at five times. Nezha is by Yu et al., and RCABench by Fang et al. Each row adds to the one above, so a gain
belongs to the whole row; the metric detectors were [changing](metric-symptoms.md) at the same time.

| Change | Replay, of 80 | Nezha, of 36 | RCABench, of 16 | Its controls without a cause, of 16 | Small simulated fleets, of 190 |
|---|---|---|---|---|---|
| First version | 63 | 23 | 9 | 10 | 172 |
| Latency needs 25 ms or is provisional; its variance comes from the histogram | 77 | 23 | 8 | 8 | 169 |
| Unnamed calls get the usual callee of their position; brief pauses and client latency gauges are no harm; duration in the severity | 77 | 31 | 11 | 12 | |
| A proxy that lacks its usual child waits for it; a caller's error logs follow a skipped step downstream | | 32 | 12 | 12 | |
| Load explains only slow or throttled requests; warnings are observations; samples sized by need | 80 | 32 | 14 | 13 | 177 |
| Rare operations need 12 baseline spans; a sole point stands for its window; latency seen only in metrics counts half beside a traced delay | 80 | 33 | 14 | 13 | 177 |

On the [live fleet](../docs/live-fleet.md)'s first, noisy recordings, contrasting one kind of harm at a time and tolerating more noise beside a clear separator
gave 60 of 65 instead of 54. The second simulator went from 187 to 195 of 209 when the minimum durations were scaled to windows under 90 s and own time
could confirm a host, and to 203 with gradual rollouts and leaks. New seeds then gave 201.

## Wrong guesses

- A bad request was first "failed or slow". Unrelated slowness then hid the failing version, so answers got worse as an incident went on.
- A value that only occurs on failures was taken for an error code. A new currency that always fails looks the same. Now a name under a key that good spans also have is an input.
- More traffic was taken for the cause of 400 responses. Closed-loop clients speed up *because* requests fail quickly.
- The first cell of a service's data is partly empty. With cells of minutes, steady error logs looked new for half an hour. The same unequal cells made any two templates correlate.
- Call discovery fetched 400 traces by ID whenever the investigated service was a leaf. At full load that was 70% of the CPU time.
- Testing the calls of a service whose few requests are slower, but not significantly, was meant for one network delay in Nezha. It gained nothing and was removed.

## What remains

The three misses in Nezha have no harm that passes the tests: one CPU point at 56%, ten requests at 770 ms against 450, and an exception that left no
significant trace in the logs. The old engine found the first because any change counted. Most misses of the second simulator have windows of 30 to 40 s at 2 to 4 requests a second.
