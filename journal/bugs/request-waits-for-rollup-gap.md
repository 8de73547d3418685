# A fleet-wide request waits for the rebuild of a rollup gap (open)

Status: fixed

Found by a model, in a [run at full load](../rollup-recovery.md), where a gap of minutes took minutes.

**Symptom.** Three nodes had 21 million points of 6 hours, and `rollups/` was deleted on all of them. The first fleet-wide investigation took
18, 20 and 31 s, and later ones under 0.1 s. That is one cluster on a busy machine. Each got 200.

**Cause.** Only the rows have the data of a gap, so an exact answer must read them all. Answering without them would make a pinned result depend
on the progress of the rebuild. The [failures for lack of memory](rollup-gap-never-rebuilt.md) are fixed.

**Fix.** None was tried. What remains is the speed of that scan.

**Test.** None shows it: only the duration is wrong, and tests assert no speed. `TestConcurrentReadsDeriveAGapOnce` asserts that 20 such
requests get the exact result from one scan.
