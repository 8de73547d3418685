# A Loki tail omitted lines without `dropped_entries`

Status: fixed

**Found by** an independent model tester.

**Symptom.** After 2,000 current lines, 50 lines that were 5 s old were neither sent nor reported.

**Cause.** The tail reported an overflow only if its whole window was newer than the previous listing. It also advanced its start with the
wall clock while no epoch was sealed.

**Fix.** With a full window, the tail counts the older lines under the previous and the new snapshot, and reports a difference, even without
a line to send. The start advances with the seal time.

[Reading the rows between two epochs](loki-tail-omits-very-late-lines.md) has since replaced both.

**Test.** `TestTailSendsOrReportsEveryLine`.
