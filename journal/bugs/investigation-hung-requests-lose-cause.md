# Requests that hung lost their cause

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** With a timeout of a minute or more, a busy service had the kind `service` instead of its attribute.
- **Cause.** A sample ignored spans that began before it, and the good requests had to start while the bad ones did.
- **Fix.** A failed span that is too long for its sample counts, and the good requests may start while the bad ones run.
- **Test.** `TestAnalyzeTracesRequestsThatHangForLongerThanASample`.
