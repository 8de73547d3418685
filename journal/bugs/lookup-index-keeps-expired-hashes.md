# The lookup index kept the hashes of expired rows for 23 days

Status: fixed

**Found by** a review of the documents.

**Symptom.** The hashes of 12-digit keys, which can be guessed, stayed in the bucket for up to 23 days after their rows.

**Cause.** A run was rewritten only once half of its time had expired.

**Fix.** It is also rewritten once a day of it has. The replaced objects are deleted within 2 hours.

**Cost.** A tenant's oldest run, of up to 45 days, is rewritten daily.

**Test.** `TestPostingsOutliveTheirPartsByAtMostADay`, which failed without the fix.
