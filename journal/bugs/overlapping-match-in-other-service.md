# A limited erasure masked or silently kept a match that overlaps one of its rows

Status: fixed

**Found by** an independent model tester.

**Symptom.** Erasing `2001:db8::1` in one service masked `2001:db8::1:5` in the alerts of another. An erasure was `complete` although such an alert kept `user_ADDRESS`. Both were regressions from before the release.

**Cause.** A list of joining characters decided whether a match that contains a collected one, or is inside one, is a copy. The text cannot tell that.

**Fix.** Only a match that equals a collected one, apart from the punctuation around both, is masked. One that overlaps it in whole words is kept, and makes the erasure `incomplete`. So does a longer address with a value that the rows have had.

**Cost.** Such an erasure is `incomplete` even if the text is another value. A copy such as the address of a row's match `to=ADDRESS` is reported instead of masked.

**Test.** `TestMatchOfAnotherServiceThatOverlapsACollectedOneIsKeptAndReported`, which failed without the fix.

**Why `incomplete` stays.** An alert about `2001:db8::1:5` is the same text whether a template has appended a port to the erased `2001:db8::1`, or that is another address. A mask is wrong in one case, and `complete` without one in the other.
