# An end of an instance hid its undelivered records

Status: fixed

**Found by** an independent model tester (`end_fact_hides_agent_backlog`, `up_marker_hides_late_logs`).

**Symptom.** A pod or host ended while its logs were 150 s late. The window became `complete` or `estimated`, with the verdict `no_anomaly` and no gap,
and then grew from 90 records to 1,980.

**Cause.** Each kind of end had its own code, and only a lifecycle fact about an origin without watermarks asked whether the origin had been late.
A fact closed a stream like its own closing batch, and a newer session or a staleness marker covered all time after 2 minutes. The one check also
measured deliveries, so it missed a sender that delivered steadily but minutes behind, and it took idle sparse logs for a backlog.

**Fix.** `originStatus.applyEnd` decides for every end. An origin that was late while its instance last ran leaves the time up to its end `unaccounted`.
Any other leaves it `estimated`, and never `complete`. A stream now stores its start and its end, which needs cluster version 6. The end outlasts the
batches of a backlog, so the stream ends once those have arrived.

Rejected:

- Leaving every unclosed end `unaccounted`. Each deleted pod has a last pause, so a healthy fleet would never be covered.
- Taking the successor's oldest record as its start, which needs no format change. An idle successor has none, and one old record hides the backlog.
- Taking the marker's time as the instance's last run. It is up to a scrape interval later, so a healthy pod at an interval of 60 s looked late.

An independent model tester broke the first version in three ways, which are fixed:

- One heartbeat of a partly delivered backlog made a stream look timely, because an agent holds its watermark back. A stream now remembers its last late batch or pause until its watermark has passed that.
- A `running` fact did not reopen a stream that a fact had ended.
- A successor that replayed the backlog left that time `unaccounted`. Its oldest record now ends its predecessor, unless that record is over 2 minutes before the predecessor's watermark.

A target whose `up` is 0 for over a minute before its marker leaves that time `unaccounted`, although its process may have exited on time. That stays, because a partition gives the same data.

**Cost.** A stream has 11 to 27 more bytes, and each declaration that coverage transfers 10 to 26. A sender with watermarks that is down for over 20 s
without closing its stream leaves that time `unaccounted`. Before `finalize-upgrade`, a fact still closes a stream, and a session that began before it
has no start, so its predecessor's last seconds are only `estimated`.

**Test.** `TestNoEndCoversABacklogAndEveryEndCoversADeliveredOne` has 200 seeds, of which 110 hid a backlog before the fix and 18 were never covered.
`TestOnlyAClosingBatchCompletesTheLastSecondsOfAStream`, `TestBacklogOfOneStreamIsAMeasuredStop`, `TestHeartbeatsHideNoBacklogFromAnEnd`, `TestRunningFactOpensAnEndedStream`,
`TestSuccessorCoversTheTimeThatItReplays`. Two cases of older tests expected the bug:
"a session starts" of `TestSilenceDuringAnOutageIsNoEvidence` now delivers its backlog, and "that marker after 15 minutes" of
`TestOnePrometheusHidesNoStallOfAnother` covers only later windows.
