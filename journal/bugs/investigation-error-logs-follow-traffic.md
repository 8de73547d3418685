# Error logs that followed the traffic were a cause

Status: fixed

- **Found by** a model-written simulation of daily cycles.
- **Symptom.** Against a quiet time of day, a constant share of declined cards was a rise of error logs.
- **Cause.** Only their rate per second was tested.
- **Fix.** If the service has request spans, the records per request must also rise by half.
- **Test.** `TestAnalyzeTakesNoErrorLogsThatFollowTheRequestsForHarm`.
