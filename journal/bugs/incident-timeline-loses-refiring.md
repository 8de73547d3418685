# An incident showed three firings as one

Status: fixed

Found by an independent model tester.

**Symptom.** Three firings of a minute were exported as one of 11 minutes.

**Cause.** An alert had one start and one end, and a new firing cleared the end.

**Fix.** Each episode is an element of `state.Alerts`. See [incident episodes](../incident-episodes.md).

**Cost.** An incident stores up to 500 earlier episodes. In the API, `alerts[].starts_at` is the start of the latest, and `earlier_alerts` has the others.

**Test.** `TestTimelineHasEachEpisodeOnceAfterAReplayAndARollback`.
