# An alert that outlasted its inhibition does not page in a catch-up

Status: open

**Found by** a developer, with a control for the [opposite bug](catch-up-pages-inhibited-alert.md).

**Symptom.** A source fires from -10 to 30 s. Six targets in other groups start between 10 and 35 s, and end at 82 s. One host is late from 0 to 90 s. In two runs, 10 of 12 never paged; with 0.5.0, 3 of 6.

**Cause.** The target's firing was posted before the source's resolution. Its start is older than `group_wait`, so Alertmanager flushed it at once, while it was inhibited. Its resolution followed long before the next flush.

**Fix.** Partial. A group replays its transitions so that, when an episode is posted, of the group's other rules only alerts that enclose it fire in Alertmanager. That needs no knowledge of the inhibition rules.
An old firing that no resolution waits for is held for 12 s, in which other groups poll and resolve their alerts. All targets of that case now page, in one group and in several.
An independent model tester found that an outage of Alertmanager used up the replay's 45 s, so failed posts no longer count (`TestFailedPostsDoNotCountTowardsTheReplay`, seen failing).

With 40 random pairs and a real Alertmanager 0.25, these pages were lost. Each cell is one or two runs.

| Groups and stall | Due | 0.5.0 | Before | After |
|---|---|---|---|---|
| One, 90 s | 18 | 2 | 4 | 0 |
| One, 90 s without watermarks | 18 | 4 | 6 | 0 |
| Two, 90 s | 18 | 3 | 3 | 3 |
| One, 100 s with a `max_wait` of 60 s | 14 | 7 | 5 | 2 or 3 |

**Still open.** The losses with two groups had a source that started later in the other group. A target that a resolution of its own group waits for does not wait for other groups either.
In the last row, two targets were posted on time while late data held their source, and one met a source whose [resolution was deferred](catch-up-resolves-alert-within-group-wait.md).

**Rejected without a run.**

- A replay at the original intervals delays each current page by the whole stall. Groups that stall for different times still differ, and their sources then inhibit for twice as long.
- A faster replay on one clock for all groups needs them to notice the end of the stall within a second. They run on different nodes, and poll up to 10 s apart.
- A firing with a new start, which is posted again with an older one, flushes at the right step in Alertmanager 0.25. Release 0.34 reads the start only when it creates a notification group.

**Cost.** After a stall of over 30 s, a page comes about 12 s later, and up to 45 s in a group with many transitions. A replay posts up to four times a second.

**Test.** `TestCatchUpKeepsInhibitions` and `TestReplayedAlertMeetsOnlyThoseThatEncloseIt`, seen failing without the replay. `TestKnownBugLaterSourceInAnotherGroupInhibitsItsTarget` is the expected failure.

**0.7.0** [deletes the replay](../alerts-without-replay.md). What remains is an inhibition that lasts the 15 minutes of the further alert.
