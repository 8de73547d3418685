# An erased value was masked inside the values of other people

Status: limit

**Found by** an independent model tester.

**Symptom.** Erasing `ravi@example.com`, `10.0.0.1` and `cus_1234` also masked parts of `bhairavi@example.com`, `10.0.0.17` and `cus_12345`, irreversibly.

**Cause.** A value matched as a substring.

**Fix.** A match must not divide a word or a number. Escapes and color codes end a word, only digits continue a number, a phone number can follow a country code, a number of 13 digits matches
anywhere, and so does any value in binary data. The text does not say whose a value after punctuation is: `k.ravi@example.com` is another address, and `session.ravi@example.com` a key.
An address is therefore kept there, and the erasure ends `incomplete`. Any other value is still masked, because `user_4821` and `cus_1234.pdf` are usual, and most erasures would not complete.

The first form of the fix missed values after octal and quoted-printable escapes and short phone numbers after their prefix, and knew only ASCII words. Another tester found that.
The second took any two digits after `=`, as in `order_id=12345678`, for quoted-printable text, and knew neither scripts without case nor escaped letters. A third tester found that.
The neighbors are now decoded, and `=` starts an escape only where no number or word resembles it.

**Why 0.5.0's `complete` cannot return.** Two stores with the row `k.ravi@example.com` and the same erasure are identical, whether that is a key with the value or another person's address.
A mask destroys unselected data in one of them, and `complete` without a mask is false in the other. Only `incomplete` is right in both. `--pattern '(?i)\QVALUE\E'` states the first meaning.

**Test.** `TestValueIsNotMaskedInsideAnotherValue`, `TestValueIsMaskedAfterAnyEscapeOrDialingPrefix`, `TestDigitsAfterAnOperatorAreNoEscape`, `TestWordOfAnyScriptOrEscapingContinuesAValue`
and `TestAddressInsideALongerOneIsKeptAndReported`, seen to fail. `TestNameThatEndsWithAValueIsKept` is an expected failure.

**Cost.** A value that other letters adjoin now stays, also after `=20` outside an encoded word. `--pattern` selects substrings. Before `finalize-upgrade`, a longer address is kept without a report.
