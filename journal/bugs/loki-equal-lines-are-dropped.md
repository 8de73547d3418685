# Equal Loki lines of a stream with the label `instance` were dropped

Status: fixed

**Found by** an independent model tester.

**Symptom.** Three pushes of one line within a millisecond stored one line.

**Cause.** The label implies `service.instance.id`, which makes a payload with a subsecond time unique.

**Fix.** A derived instance ID names no process. The retry of such a push with fewer than four different millisecond times is now stored again, like that of other streams.

**Cost.** The retry of such a push, without an ID and with fewer than four different millisecond times, is stored twice.

**Test.** `TestIsUnique`.
