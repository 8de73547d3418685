# The error logs of Pino and Serilog have no level

Status: fixed

**Found by** an independent model tester (`investigation_unknown_level_fields`). 0.5.0 has it too.

**Symptom.** 30% of the logs of a service became `{"level":50,...}` or `{"@l":"Error",...}`, without a severity. The verdict was `no_anomaly`.

**Cause.** A level is read only from its name, under one of a few keys.

**Fix.** From decoder version 5, `@l` is a level. A number needs evidence of its library, because 40 is a warning in Pino and an error in Python: the fields `pid` and `hostname`, or the start that Pino gives a line.
A named level takes precedence. At first it did not, which made Python's `{"level":40,...,"levelname":"ERROR"}` a warning, as an independent model tester found.

**Cost.** Records from before `finalize-upgrade` keep no level. Another program that writes `{"level":50,"msg":` is taken for Pino.

**Test.** `TestLevelsOfPinoBunyanAndSerilog`, whose two first kinds were expected failures. It also fixes the rows of decoder version 4. The tester's cases pass on real processes.
