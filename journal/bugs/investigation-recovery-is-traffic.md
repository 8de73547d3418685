# The end of an outage was blamed as traffic

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `auth` stopped failing, so `gateway` reached `payments` again. A later fault behind `payments` was then "gateway makes more calls per request".
- **Cause.** The baseline of the rise was the outage. Only changes for the worse are removed from a baseline.
- **Fix.** A rise of a rate, or of the calls per request, to under 1.25 times the median of the 90 minutes before it is no observation. Wrong first
  causes fell from 5 of 14 to none. An outage that fills over half of that time still passes for the usual level.
- **Test.** `TestAnalyzeDoesNotBlameTrafficThatReturnsAfterAnOutage`.
