# A JSON `null` shifts the later elements of an array

Status: fixed

**Found by** an independent model tester. `{"arrayValue":{"values":[null,{"intValue":1}]}}` is stored as `[1]`, without a rejection, as in 0.3.0. The protobuf JSON
mapping allows no `null` in a list; OTLP's null is `{}`, which is kept.

**Cause.** The conversion from JSON skips `null` and `[]` where it expects a message.

**Failed attempt.** Converting them to an empty value changed the payload's digest, which identifies the batch. An independent model tester showed that the retry of
such a batch across the upgrade from 0.3.0 was then stored twice or got 409, in 12 of 12 cases. That is worse, so it was undone. A gate on the cluster version would only
move the break to `finalize-upgrade`.

**Fix.** Such a request is converted twice. Its payload is the former conversion, which alone is digested and routed, followed by a private field with the
exact one, which decoder version 4 reads. Other requests cost one comparison of a suffix.

**Test.** `TestJSONNullKeepsItsIndexInAnArray`.
