# The change of a healthy host was the trigger of another host's fault

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Only `ledger-1` failed, and a change that was recorded for `ledger-2` was its likely trigger, at 93%.
- **Cause.** The healthy host was only a penalty, which the timing outweighed.
- **Fix.** A change is no trigger if it was recorded for hosts that all serve requests, and are clearly healthier than the others. A name without requests can be a node's, and decides nothing.
- **Test.** `TestAChangeThatIsRecordedForAHealthyHostIsNoTrigger`, seen failing.
- **Cost.** None.
