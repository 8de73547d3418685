# A pinned listing changed between 200 and 400 with a merge

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** A page of 60,000 among 400,000 logs with one time got 200, and after a merge 400.
- **Cause:** Records that left the selection stayed reserved, and every node offers a whole page of ties, so the total
  depended on the layout.
- **Fix:** Evicted records are released. A page that exceeds the limit on the way is read in smaller steps, with the
  cursor, and only the size of its JSON is compared with the limit. Aggregates do the same, except wildcard groupings.
- **Cost:** The payload is now counted, so a page above half of the limit takes several steps. A refusal takes longer.
- **Test:** `TestOnlyTheSizeOfAPageDecidesOnItsRefusal`.
