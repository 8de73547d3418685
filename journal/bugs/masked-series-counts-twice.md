# A masked series counted as a new one

Status: fixed

**Found by** an independent model tester (`masked_series_counts_twice`).

**Symptom.** With 80 series and `max_series: 100`, a new rule had 60 samples of each 80 rejected. After a rule and an erasure, `sum()` stayed doubled.

**Cause.** The limiter hashed the masked labels. The rule and the erasure hashed with different keys.

**Fix.** The limiter hashes the series as they arrive. An erasure gives a label the mask of the tenant's rules if those select it too. Always using
their key was rejected: senders know it, and could guess erased values.

**Cost.** A tenant with a limit has its changed metric batches decoded twice. Series that an agent masks arrive as new ones, so for 30 minutes after
a change of the rules, masked series have a second allowance of `max_series`. The removal of a rule has none.

**Test.** `TestMaskedSeriesIsNotNewToTheLimit`, `TestErasureGivesASeriesTheMaskOfTheRuleThatSelectsIt`.
