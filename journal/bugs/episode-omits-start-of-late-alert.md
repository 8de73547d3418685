# An episode had the wrong start, or was split

Status: fixed

**Found by** an independent model tester.

**Symptom.** The timeline lacked the start of an alert that arrived after a later one of its name and service. An episode was split if one alert resolved in the evaluation in which another fired.

**Cause.** A running investigation finds its episode by the start, so that was fixed. Transitions of one time were applied in the order of their labels.

**Fix.** The episode keeps its initial start as its identity, and a late alert moves the shown one. If the late alerts end before the initial start, they become an earlier episode.
Of one time, firings are applied first.

**Cost.** Two optional fields. An episode that is split off has no labels, summary or cause.

**Test.** `TestTimelineHasTheStartOfALateAlert` and `TestAlertThatFiresAsAnotherResolvesContinuesTheEpisode`, seen failing.
