# The error logs of Pino and Serilog have no level

Status: open

**Found by** an independent model tester (`investigation_unknown_level_fields`). 0.5.0 has it too.

**Symptom.** 30% of the logs of a service became `{"level":50,...}` or `{"@l":"Error",...}`, without a severity. The verdict was `no_anomaly`.

**Cause.** A level is read only from its name, under one of a few keys.

**Fix.** None was built. These are further conventions, which need a decoder version. A number also needs evidence of its library: 40 is a warning in Pino and an error in Python, and syslog's errors are 3 and below.

**Cost.** None.

**Test.** `TestKnownBugLevelsOfPinoAndSerilogAreUnknown` has the expected failure.
