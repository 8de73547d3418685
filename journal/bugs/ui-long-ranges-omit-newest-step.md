# The web UI showed 0/s for a busy service

Status: fixed

**Found by** an independent model tester.

**Symptom.** At 7 days, Services gave 0/s as the last minute of a service at 58/s, Logs drew a flat error chart above errors, and at 24
hours Metrics drew no chart. A minimum duration of `250` meant nanoseconds.

**Cause.** Charts omitted the last, partial step, and the last whole one stood in for the last minute. A counter's rate needs several steps.

**Fix.** Services reads the last minute separately. A partial step of 2 minutes or more is divided by its own length. A counter's range
narrows to its points. A duration without a unit gets a message.

**Test.** `TestLongRangesShowTheNewestRecords`.
