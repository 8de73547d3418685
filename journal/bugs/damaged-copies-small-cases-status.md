# The status counted copies that the scrub had found damaged

Status: fixed

Found by an independent model tester. Both copies of a part had a flipped bit. Reads got 503, while the status said
safe, readable and `under_replicated` 0.

**Cause.** A node told nobody about a damaged copy while its restoration failed.

**Fix.** Nodes report their damaged copies with their other failures, and neither the health nor `under_replicated`
counts them. They stay in the catalog, because they may be all that is left of the part.

**Test.** `TestCopiesThatCannotBeRestoredAreReported`, `TestDamagedCopiesAndObjectsDoNotCount`,
`TestPartWithADamagedCopyIsUnderReplicated`.
