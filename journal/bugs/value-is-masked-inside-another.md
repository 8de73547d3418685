# An erased value was masked inside the values of other people

Status: limit

**Found by** an independent model tester.

**Symptom.** Erasing `ravi@example.com`, `10.0.0.1` and `cus_1234` also masked parts of `bhairavi@example.com`, `10.0.0.17` and `cus_12345`, irreversibly.

**Cause.** A value matched as a substring.

**Fix.** A match must not divide a word or a number. Escapes and color codes end a word, only digits continue a number, a phone number can follow a country code, a number of 13 digits matches
anywhere, and so does any value in binary data. A value after punctuation, as in `a.ravi@example.com` or `session_ravi@example.com`, is still masked, because the text does not say whose it is.

The first form of the fix missed values after octal and quoted-printable escapes and short phone numbers after their prefix, and knew only ASCII words. Another tester found that.

**Test.** `TestValueIsNotMaskedInsideAnotherValue` and `TestValueIsMaskedAfterAnyEscapeOrDialingPrefix`, seen to fail.

**Cost.** A value that other letters adjoin now stays. `--pattern` selects substrings.
