# The original of a copied directory could lose batches

Status: fixed

Found by a model's review, and stated as a limit in 0.3.0. It restarted after its copy had run and the group's other
voters had been replaced, and voted for a candidate that lacked an entry which the copy had acknowledged.

**Cause.** The empty reports of its two lost voters ended its wait. It could also waive a report on the word of a newer
voter, which may never have seen the copy.

**Fix.** A replica whose known voters are all lost learns the current ones from a leader or candidate, and needs their
reports. Only the real report of a voter that its disk lists lets it waive another.

**Test.** `TestOriginalDirectoryWaitsForVotersThatJoinedBesideItsCopy`.
