# One flipped bit made a node exit at every start

Status: fixed

Found by an independent model tester. It was in the version of `identity.json`, or made reads of the log fail with EIO.

**Cause.** The version was tested before the checksum, and EIO was no corruption.

**Fix.** A version is corrected if the checksum matches with a known one; a later format is still refused. EIO from a
read at the start is corruption. While the node runs it only causes a restart, so that a short outage of shared storage
discards nothing.

**Test.** `TestIdentityIsReplacedUnlessItsStateIsIntact`, `TestOnlyAPersistentReadErrorOfAWorkingDeviceIsAStaleDisk`.
