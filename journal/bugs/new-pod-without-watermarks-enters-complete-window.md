# A new pod on a host without watermarks adds rows to a complete window

Status: open

**Found by** an independent model tester (`fleet_new_pod_plain_host`, `fleet_new_pod_other_signal`). 0.5.0 has it too.

**Symptom.** All origins of a service have watermarks, and its window is `complete`. A pod of it has started on a host that has carried only other services, is late, and has no watermarks for that signal. The window then gains its records.

**Cause.** A service waits for [the streams of other services](complete-window-ignores-lagging-source.md) only if they have watermarks. Any other instance is unknown until its first record.

**Failed attempt** (`new_pod_without_watermarks_enters_complete_window`). Each stream without watermarks gave its shard's `pendingTimes` all times, so that the window was `estimated`.
One SDK or Prometheus in a tenant then keeps every window of its signal from being `complete`, which fails `TestOnlyWatermarksMakeAReadComplete`. The window still gains the records, and a rule still does not wait for them. It was undone.

**Not built.** Counting only late hosts needs the lateness of an origin, which only the partition of its service computes, in all other partitions under the same epoch.
It would leave a host that is on time within its 50 s, and one that has never sent, which no fix can know.

**Cost.** None.

**Test.** `TestCompleteWindowGainsNoRecordOfANewPodOnAHostWithoutWatermarks` is expected to fail.
