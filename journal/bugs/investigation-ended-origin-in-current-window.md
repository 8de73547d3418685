# A rolled-back release stayed a cause beside a new fault

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** One callee recovered, and another began to fail, within the last 5 minutes. The first was still named, often first.
- **Cause.** The caller has one shift for both. `removeEndedOrigins` looked for the recovery in the whole current window, which included the outage.
- **Fix.** It looks from 30 s after the onset of the later fault, and at least at the last minute. Wrong or extra causes fell from 16 of 24 to 2,
  both 100 s after a rollback at 1 or 2 requests a second.
- **Test.** `TestAnalyzeListsNoRolledBackReleaseBesideAFaultThatStartsAtTheRollback`.
