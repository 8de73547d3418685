# A small delay vanished among many faults

Status: fixed

**Found by** the maintainers, with `bench investigations --seed 7`.

**Symptom.** With twelve simultaneous incidents, 9 of 40 fleet-wide investigations omitted the delay of one seller's requests. None of 40 scoped ones did.

**Cause.** A provisional delay needs a trail from a sample of traces. The delay shared the sample of its caller's symptom, and the samples of later groups are up to
8 times smaller. That one had about 9 slow requests, so there was no trail, and the symptom was dropped without a note.

**Fix.** A provisional delay that is beyond chance, and that another service's sample left without a trail, gets a sample of its own. All 80 were then right.

**Limit.** A delay that leads a late group keeps its small sample, like the other cases of `investigation_few_bad_requests`.

**Test.** `TestAnalyzeFindsASmallDelayThatASharedSampleOmits`. 14 earlier workloads with one busy caller did not show the bug, because their group was the first.
Of 10 with eight other faults, this one shows it, 6 pass without the fix, and 3 with delays of 30 to 40 ms are missed with it too.
