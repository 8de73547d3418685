# The scrub verified the page cache

Status: fixed

Found by an independent model tester. A bit flipped on the device while the file was cached. 15 passes and a restart
found nothing, and a second flip then lost the part.

**Cause.** `verifyFile` read through the page cache, and each pass kept the file there.

**Fix.** Every verification reads with `O_DIRECT`, or evicts the file first where the file system lacks that. A
verification after a failed checksum also evicts the file, since the cached page may be the damaged one.

**Cost.** Each new copy is read once from its device. A move evicts the copy that it keeps. macOS still reads cached
pages.

**Test.** `TestVerificationReadsACachedFileFromTheDevice` counts the bytes that come from the device.
