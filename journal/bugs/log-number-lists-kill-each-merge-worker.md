# Log lines with number lists exhausted each merge worker

Status: fixed

**Found by** an independent model tester.

**Symptom.** Lines such as `scores=[3,7,1,...]`, each length twice, took every node that got their merge past 2 GiB.

**Cause.** A parsed slot takes about 170 bytes for two words of one byte, so a block of 8 MiB took 300 MB. A merge reserved 4 MiB for it.

**Fix.** Templates of fewer than 128 bodies have at most 65,536 slots in a block, and further bodies are stored as literals, also by a merge. A merge
computes the memory of a block from the sizes of its streams and reserves it before parsing, so it rewrites the blocks of 0.3.0 a few at a time. It
also sizes a body by its template instead of the mean of its block, which had let long lines among short ones form blocks of any size.

**Cost.** Bodies beyond the limit are compressed by zstd alone. The format is unchanged. A query of such a block of 0.3.0 still takes 300 MB, so a node decodes
the bodies of only one block above 32 MiB at a time.

**Tests.** `TestOversizedBodiesAreDecodedOneAtATime`,
`TestNumberListsParseInBoundedMemory`, `TestMergeReservesLargeRecordsBeforeDecoding`, `TestMergeSizesBodiesByTheirTemplate`.
