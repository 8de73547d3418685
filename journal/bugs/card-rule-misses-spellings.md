# The card rule missed spellings and lengths

Status: fixed

**Found by** an independent model tester (`card_rule_misses_spellings`, `public_reports_0_5_0`), and known as `encoded_card_is_stored`.

**Symptom.** Numbers after `v2.`, in exponent form, with escaped separators, in base64, and some lengths of Diners Club, JCB, Mir, Maestro and
UnionPay were stored.

**Cause.** The finder knew one spelling of each.

**Fix.** A fraction needs a free-standing integer part. The escapes of the separators are generated. Three digits have few spellings in base64, so
only the text around those is decoded.

**Cost.** A tenth of the IDs with a newly covered prefix and length are masked.

**Test.** `TestCardNumbersAreMaskedAsProgramsWriteThem`, `TestEveryIssuedLengthIsMasked`, `TestCardInBase64IsMasked`.
