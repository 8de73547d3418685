# `--cards` misses a number that other digits adjoin

Status: limit

**Found by** the project's own test.

**Symptom.** `41111111111111111227`, a card and its expiry, is stored.

**Cause.** A card must be a whole run of digits. Those 20 digits are also a valid order number, and nothing in them tells which.

**Fix.** Two rules were simulated on 200,000 random numbers of 20 digits, with the issuers of 16 digits that start with 22 to 27, 4, 5 or 6. Searching every window masks 17% of them.
Requiring a card at the start and a plausible expiry after it masks 0.18%, which is still 1,800 of a million IDs, irreversibly. Neither was kept. `--pattern` with `--luhn`, or `--attribute`, masks a known layout.

**Cost.** None: neither rule was kept.

**Test.** `TestCardInsideALongerNumberIsMasked`, an expected failure.
