# The busiest of several hosts that fail alike was named as the dependency

Status: fixed

**Found by** an independent model tester, as a regression of [naming a peer by its URL](investigation-peer-named-by-url.md).

**Symptom.** 60% of the calls to each of three hosts failed. The host with 85% of the calls was the cause at 0.99.

**Cause.** A host kept its name with 80% of the excess, which its share of the calls alone can give it.

**Fix.** It also joins the others if their excess is beyond chance, and for each call over half of its own.

**Cost.** None in speed, apart from one more pass over the sample. Hosts with too few sampled calls cannot show that they fail too.

**Test.** `TestTheBusiestHostIsTheDependencyOnlyIfTheOthersFailLess`, which failed without the fix.
