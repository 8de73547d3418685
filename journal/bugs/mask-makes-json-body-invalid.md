# A mask made a JSON body invalid

Status: fixed

**Found by** an independent model tester (`mask_makes_json_body_invalid`).

**Symptom.** LogQL's `json` missed indented lines with a masked number, and those with `4111111111111111.0`.

**Cause.** Masks got quotes only after the prefix `{"`, and replaced only digits.

**Fix.** The scanner of fields reports each JSON number with the spelling of a quote at its depth, and the whole number becomes a string.

**Cost.** A masked JSON number becomes a string, with its fraction.

**Test.** `TestJSONLosesTheSelectedValuesAndKeepsAllOtherBytes`.
