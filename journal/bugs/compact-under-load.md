# A compaction neither finished nor failed under load

Status: fixed

Found by an independent model tester. With late records and a bucket that takes 12 s to show an object, `admin compact` had
not answered after 200 s.

**Cause.** The compaction waits until its parts of one window are merged. It forced every merge that included one of them.
With slow merges, each was always in a merge with newer parts when the other became free, and those merges counted as progress.

**Fix.** A part that a compaction waits for starts a merge only together with another such part, and none while its move is awaited.

**Cost.** During a compaction, such a part merges with newer ones later.

**Test.** `TestAwaitedPartStartsNoMergeWithOnlyNewerParts`.
