# `retired/` held the space that the repair needed

Status: fixed

Found by an independent model tester. On disks that were 82% full, the repair after one flipped bit never ended.

**Cause.** The retired parts were deleted only after the repair, and never reused.

**Fix.** A node links each retired file that has the size and checksum of a part with too few copies into `parts/`, and
commits it as a copy. It deletes a file once every part of its size is replicated. This also restores last copies that
`declare-lost` gave up.

**Test.** `TestRetiredFilesAreAdoptedWithoutFreeSpaceOrDeleted`, `TestLastCopiesAreGivenUpOnlyOnRequestAndFoundAgain`.
