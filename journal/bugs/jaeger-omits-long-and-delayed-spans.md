# Jaeger omitted long spans in a search, and delayed spans in a lookup

Status: fixed

**Found by** a review of the documented limits.

**Symptom.** A search missed a span that started in its range and ended over 15 minutes after it. A lookup with `start` and `end` missed
the spans over an hour after them.

**Cause.** Spans are stored by their end, and both margins were short.

**Fix.** Both are 48 hours. A search reads the later blocks only if their statistics show a span of 15 minutes. The separate search for a
missing root is gone. Cost: both open more parts.

**Test.** `TestSpanConventions`.
