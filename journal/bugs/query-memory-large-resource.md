# One query took every node to 2.7 times its memory budget

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** Listing 60,000 short logs that share a 21 KB resource, or grouping them by it, reached 2.7 GiB on 1 GiB
  nodes.
- **Cause:** A block stores the resource once, but a whole chunk of records or group keys was built before anything was
  reserved.
- **Fix:** The evaluator builds at most 2 MiB of records or keys at once, and halves a batch that exceeds that. Each
  batch is reserved, or merged into the table, before the next. A table also discards the groups beyond its page once
  their keys are large.
- **Cost:** The partial result of a block with over 2 MiB of keys is not cached.
- **Test:** `TestRepeatedResourceIsNotExpandedBeyondTheLimit`.
