# Requests that had not ended were lost demand

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** 50 s after a callee began to take 30 s, the cause was `traffic` at the gateway.
- **Cause.** A span counts when it ends, so a longer delay leaves a gap of its length.
- **Fix.** For 5 minutes, a loss is too recent to judge if the last requests took a third of its length, or a call that
  follows the requests goes on as before.
- **Once they end,** a sample can lack their traces, and the caller was the cause. Harm without a trace now belongs to the dependency
  whose calls have 70% of it. If that is a service with traces and no symptom, the harm is unexplained.
- **Test.** `TestAnalyzeTakesNoPendingRequestsForLostDemand`. Each of the three rules has a case that fails without it.
