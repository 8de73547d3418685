# One dead host with watermarks delayed every alert by 2 minutes

Status: fixed

**Found by** an independent model tester, before the release of the change that caused it.

**Symptom.** After a host had stopped without a closure, the rules of other services stayed 123 s behind, against 18 s. No result named the host.

**Cause.** The [wait for every open stream](complete-window-ignores-lagging-source.md) was bounded by the age of the window, and not by the silence of the stream.

**Fix.** A shard also reports its pending times in groups by the last delivery, each with one source. A group without a delivery for 2 minutes by the silence clock is not awaited, and only keeps
windows `estimated`. Investigations name the awaited stream, and a silent one.

**Cost.** Each host that stops without a closure still delays the others during its first 2 minutes of silence. If it returns later with the records of a new pod, an `estimated` window can gain
some that are under 2 minutes old. The random model now counts those as outside the bounds.

**Test.** `TestOnlyADeliveringStreamDelaysOtherServices`, and the dead hosts of `TestRandomFleetIsCoveredOnlyAndAlwaysAfterItsDeliveries`. Both failed without the check for silence.
