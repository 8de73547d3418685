# Periodic backlogs and memory were causes

- **Found by** an independent model tester.
- **Symptom.** The backlog of a batch that runs every 20 or 60 minutes "fell behind its queue", and a sawtooth of memory "exhausted a resource".
- **Cause.** Earlier runs were removed from the baseline as incidents, or averaged away in long cells. Queue delay had a baseline of 5 minutes.
- **Fix.** Such a symptom is compared with the last 3 hours. It is a note if episodes as high and as long reach back to the start of that time,
  and are regular or more than two. Memory that reached its limit does not count, because that process was killed.
- **Test.** `TestAnalyzeTakesNoPeriodicBacklogForHarm`, `TestAnalyzeTakesNoSawtoothOfMemoryForExhaustion`.
- **Cost.** Two more reads for each such symptom. A fault that has recurred alike for over 3 hours is a note too.
