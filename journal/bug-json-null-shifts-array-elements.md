# A JSON `null` shifted the later elements of an array

**Found by** an independent model tester.

**Symptom.** `{"arrayValue":{"values":[null,{"intValue":1}]}}` was stored as `[1]`, without a rejection.

**Cause.** The conversion from JSON skips `null` and `[]` where it expects a message. Only in an array of values does that move other data.

**Fix.** There they become an empty value, which is OTLP's null.

**Cost.** The converted payload of such a request differs from that of 0.3.0. Its retry across the upgrade is stored again, or gets 409 if it has an ID or a number.

**Test.** `TestUnambiguousJSONValueIsStored`.
