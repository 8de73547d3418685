# An outage in the baseline counted as normal

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `no_anomaly` during a relapse, and for an outage that began before the current window and ended in it.
- **Cause.** Earlier incidents were searched above the baseline's mean, which an outage raises. Only an ongoing shift
  could start before the window.
- **Fix.** For every series, an ended shift is found as one that was going on at its recovery. That dates it, and
  removes it from the baseline of a relapse. For failure shares, the best sustained part of a baseline replaces it if
  the rest is a comparable outage. Without that last condition, recurring bursts in hourly cells gave a cause in a
  PetShop control.
- **Test.** `TestAnalyzeExcludesAnOutageFromTheBaseline`, `TestAnalyzeExcludesAnOutageThatFillsMostOfAGivenBaseline`.
