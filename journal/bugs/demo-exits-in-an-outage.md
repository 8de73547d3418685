# The demo exited in an outage

Status: fixed

**Found by** an independent model tester.

**Symptom.** After two of its five nodes were killed, `demo` ended with a send error and stopped its object store.

**Cause.** The live traffic had the retry timeout of the setup steps, one minute.

**Fix.** Live traffic retries until Ctrl-C. The setup, and a run with `--exit`, keep the timeout.

**Test.** `TestOnlyTheLiveTrafficOfTheDemoOutlastsAnOutage`.
