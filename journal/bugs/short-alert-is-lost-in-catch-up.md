# A short alert never paged while its group caught up

Status: fixed

Found by an independent model tester.

**Symptom.** After a sender had stalled for 80 s, three of four alerts that had fired for 15 s reached neither Alertmanager as firing nor an
incident. An outage of Alertmanager or of the incidents lost a short alert in the same way.

**Cause.** The sender took only the newest state, which had one episode of each label set. The notifier of Prometheus drops what it cannot
send, and reports nothing to its caller.

**Fix.** The state keeps each episode until it is delivered, and `groupState.Backlog` has the time from which the incidents and Alertmanager
can lack transitions. The incidents get all of them in one call. Alertmanager keeps only an alert's newest state, so it gets one transition
of each alert a second. A plain HTTP request replaces the notifier. Raising `for` of a firing alert now resolves it too; it had become
pending without any notification.

**Cost.** A failover can repeat the transitions since the last evaluation. Earlier episodes are further elements of `Alerts`, so 0.5.0 reads
and masks them, but it does not deliver them. Of the notifier's metrics, only `prometheus_notifications_sent_total` and
`prometheus_notifications_errors_total` remain. An Alertmanager that does not answer delays a group's next notification by 10 s.

**Test.** `TestEachTransitionIsDeliveredInOrder`, `TestNextOwnerDeliversOnlyWhatADestinationLacks`, `TestEpisodeStaysUntilItIsDelivered` and
`TestEveryTransitionIsDeliveredThroughEditsAndFailures`.
