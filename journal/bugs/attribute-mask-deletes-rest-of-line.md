# The mask of an attribute deleted the rest of a line

Status: fixed

**Found by** an independent model tester (`attribute_mask_deletes_rest_of_line`).

**Symptom.** Notes lost sentences, the audit lost the other conditions of a query, and the condition of an alert no longer parsed.

**Cause.** `MaskProse` did not know where an operand ends.

**Fix.** The scanner of fields also reads conditions, and masks only the operand. One that only asks for existence stays.

**Cost.** Of an unquoted value with spaces, only the first word is masked, unless a row or the same document has the whole value.

**Test.** `TestMaskOfAConditionEndsWithItsOperand`.
