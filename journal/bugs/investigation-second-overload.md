# The second wave of an overload was not blamed on the traffic

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Four times the requests made a service slow for 28 minutes, and again 8 minutes later. The cause had the kind `service`.
- **Cause.** The rule for the end of an outage ignored any rise to the median of the earlier rate, which was that of the first wave.
- **Fix.** That rate is usual only if the requests were no worse at it than below it.
- **Test.** `TestAnalyzeBlamesTrafficForASecondOverload`.
