# An alert on the logs of a quiet service fired for a day

Status: fixed

Found by an independent model tester.

**Symptom.** A service logged one error and then nothing, while its host went on. The alert waited for its logs for a day, in which the next
error caused no new alert.

**Cause.** Coverage calls every instance that falls silent unaccounted, and each such origin held the alerts that it could have caused.

**Fix.** For an unaccounted origin with only logs, the ruler reads whether it or its host had a rate, and whether other services of the host
have logged since. Without a rate on a live host it holds for 3 minutes. Where the evidence is mixed it holds for 15 minutes or an hour, and a
host with a rate that has stopped holds as before. Lagging origins, and those whose other signals have stopped too, are not affected.
Coverage itself was left alone: it compares hosts only within a service, because services are partitioned.

A first version released it at once. The evaluations had waited 2 minutes for the origin, so the alert fired and resolved within one
catch-up, and was never listed.

**Cost.** Up to three counts of a host's logs for an origin that holds an alert, within 5 s for each rule. A late sender without a rate,
beside another that runs, can now resolve an alert after 3 minutes. A job that logs steadily for a minute and then rests looks like a
stalled sender, and so does each quiet instance after the eighth of a service.

**Test.** `TestOnlyALogServiceThatCanBeLateHoldsItsAlert`.
