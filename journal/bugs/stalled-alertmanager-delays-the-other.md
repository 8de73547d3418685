# An Alertmanager that did not answer delayed the pages of the other

Status: fixed

Found by an independent model tester, before the release of 0.6.0.

**Symptom.** A group sent one transition of each alert in 11 s, so the delay of an alert that changed faster grew without limit.

**Cause.** A notification waited for the result of every Alertmanager, although one success suffices.

**Fix.** It returns at the first success. Each group has a queue for each Alertmanager, which keeps the order, and in which a newer request
replaces the one that waits.

**Cost.** An Alertmanager that takes over a second can skip transitions that another has received.

**Test.** `TestStalledAlertmanagerDoesNotDelayTheOthers`.
