# Requests that had not ended were lost demand

- **Found by** an independent model tester.
- **Symptom.** 50 s after a callee began to take 30 s, the cause was `traffic` at the gateway.
- **Cause.** A span counts when it ends, so a longer delay leaves a gap of its length.
- **Fix.** For 5 minutes, a loss is too recent to judge if the last requests took a third of its length, or a call that
  follows the requests goes on as before.
- **Test.** `TestAnalyzeTakesNoPendingRequestsForLostDemand`. Only its case of 120 s failed without the fix.
