# Admitted scans timed out instead of being refused

Status: fixed

- **Found by:** The overload benchmark.
- **Symptom:** With investigations at five times the capacity, 2 of about 270 scans ended in the 2-minute timeout of
  their client.
- **Cause:** Only new reads were refused. The admitted ones shared 5% of the slots, however much work they had.
- **Fix:** A scan that has done less than half of its blocks after 40 s in which higher classes had the slots gets 429.
  The results of its finished blocks stay cached for the retry. The 10-minute overload run was not repeated.
- **Cost:** A client with a longer timeout gets 429 for a scan that would have ended after several minutes.
- **Test:** `TestStarvedReadIsRefusedBeforeItsTimeout`.
