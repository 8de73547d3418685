# A steady log was quoted as an event against its expired history

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** A report quoted a constant line with "732 like it around the onset, and 433 in the 27 minutes before".
- **Cause.** The search without the expired signal still compared messages with the 30 minutes before the onset.
- **Fix.** That history starts no earlier than the retained logs. Without any, no message is quoted.
- **Test.** `TestASteadyLogIsNoEventAgainstItsExpiredHistory`, seen failing.
- **Cost.** None.
