# A card across a line break of base64 was stored

Status: fixed

**Found by** the developers, by reading.

**Symptom.** `--cards` missed a number that MIME or PEM had divided between two lines.

**Cause.** The decoded word ended at the line break.

**Fix.** The word also continues across line breaks, plain or escaped. Each line gets a mask, and the break stays.

**Cost.** Base64 of digits near a line break is decoded twice.

**Test.** `TestCardAcrossALineBreakOfBase64IsMasked`, which failed without the fix.
