# A nested level overrides the numeric level of Pino

Status: open

An independent model tester sent `{"level":30,...,"alert":{"severity":"critical"}}`, which was stored as fatal, and `{"level":50,...,"config":{"logLevel":"info"}}`, which was stored as info.
A rise of such lines was a false cause, or a missed fault, in 2 of 2 runs each. The code before the levels of Pino did the same.

**Cause.** `semconv.FindBodyLevel` prefers any named level to a number, whatever its depth.

**Failed attempt.** 39f0ab50 preferred the number, which got these lines right, but made Python's `"level":40` beside `"levelname":"ERROR"` a warning. 23d70a0d reversed that.
Letting a name win only if it is nested no deeper than the number should satisfy both, and is untried.

**Test.** `TestKnownBugANestedLevelOverridesThatOfPino`.

**Cost:** none.
