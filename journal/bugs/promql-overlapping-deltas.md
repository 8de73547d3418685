# Overlapping deltas of two workers gave a wrong rate

Status: fixed

**Found by** an independent model tester.

**Symptom.** Workers that count 100 and 1 a minute had an `increase` of 2 or 151.

**Cause.** Each delta was made to start at the previous one, so 60 s became 1 s.

**Fix.** That of [sparse deltas](promql-sparse-deltas-vanish.md). `irate` adds the rates of overlapping deltas.

**Test.** `TestDeltasAddUp`.
