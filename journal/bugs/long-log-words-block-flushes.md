# Long words in log lines stopped the flushes of a shard

Status: fixed

**Found by** an independent model tester.

**Symptom.** After two lines of one 4 MB word each, with the same first half, every flush timed out, and other tenants got 429.

**Cause.** The search for the common prefix of a slot compared the whole prefix for each byte that it removed. Adding slots to a template one by one
was cubic too. A flush that timed out was repeated unchanged.

**Fix.** The search is linear. A template is widened at most 64 times and holds at most 2 million words; later bodies start another. Merges share
this code. A flush that times out is halved.

**Cost.** A log statement with over 64 independently varying words can take several templates in a block.

**Tests.** `TestLongWordsWithACommonPrefix`, which does not end without the fix; `TestTemplateIsWidenedAFewTimes`, `TestBacklogIsFlushedInParts`.
