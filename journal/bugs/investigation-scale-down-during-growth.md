# A scale-down during rising demand stayed inconclusive

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** One of 10 hosts ended while the demand grew by 8% in 5 minutes, and the verdict stayed `inconclusive`.
  The new test also showed the reverse: the growth hid a host that was cut off, which gave `no_anomaly`.
- **Cause.** The rate after the stop was compared with a constant.
- **Fix.** If the rate has risen steadily and beyond chance over the 20 minutes before the stop, the expected rate
  continues that trend. A step is no trend. Accepting either the constant or the trend retired the cut-off host.
- **Cost.** The rollup read around a stop starts 15 minutes earlier. [Falling demand](scale-down-under-falling-demand.md) was
  another bug.
- **Test.** `TestScaleDownDuringRisingDemandIsRetired`.
