# A release that added a route was blamed for the lower demand of another

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** A harmless release added `GET /offers` while the demand for `POST /pay` fell. It was the cause of the lost requests of the callee, at 0.77.
- **Cause.** Any new route counted as the [new name](investigation-release-renames-route.md) of one that had lost requests.
- **Fix.** Only a route without a request in the last quarter of the loss can have been renamed.
- **Test.** `TestARouteThatIsStillServedWasNotRenamed`, seen failing.
- **Cost.** A release that renames a route and drops its calls is not named while old instances or clients still use that route, as in 0.5.0. That is the same data in the rollups as a new route beside a lower demand.
