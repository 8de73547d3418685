# Open: a scale-down at a low rate is inconclusive

Known from the design of origins. A host that is removed without a closure or a staleness marker stays `silent`, and its service `inconclusive`,
for an hour, unless the request rate shows that the others took its share.

**Why a store cannot know.** A removed host and one that is cut off both stop sending. The only other evidence is the rate of the remaining hosts:
unchanged in all if the host is gone, and lower by its share if it still serves. For one of 10 hosts at 2 requests a second, 5 minutes have
600 or 540 requests. With the baseline's own error, that is about 2 standard deviations, even if the demand is known to be constant, and a real
demand drifts by more than 10%. Any threshold that retires most removed hosts therefore retires hosts that are cut off, which was
[a wrong answer](bug-cut-off-host-is-retired-by-noise.md). No code was tried. `X-Source-Closed`, the agent and `epochstore origins retire` state the end.

**Test.** `TestScaleDownOfAThinlyUsedServiceIsRetired` is an expected failure.
