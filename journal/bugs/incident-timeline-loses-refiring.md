# An incident showed three firings as one

Status: fixed

Found by an independent model tester.

**Symptom.** Three firings of a minute were exported as one of 11 minutes.

**Cause.** An alert had one start and one end, and a new firing cleared the end.

**Fix.** Each episode is an element of `state.Alerts`. See [incident episodes](../incident-episodes.md).

**Test.** `TestTimelineHasEachEpisodeOnceAfterAReplayAndARollback`.
