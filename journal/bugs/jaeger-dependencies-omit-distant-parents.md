# Jaeger's dependencies omitted a parent outside the range

Status: fixed

**Found by** a review of the documented limits.

**Symptom.** A consumer that ran in the range had no edge if its producer had ended before it. Calls whose parent ended just after the
range were not counted. Jaeger's memory store joins whole traces.

**Cause.** Both sides of the join were restricted to the range.

**Fix.** Children must end in the range. Each parent or linked span that is still missing is looked up by trace ID, within 48 hours of the
range. That replaces the lookup of linked traces outside the sample. Above 50,000 such traces, a sample of them is weighted.

**Cost.** A parent that was never sent is missing too, so most requests read the trace IDs of the margin. The margin is divided by 8 until
it has at most 100 million spans, or as many as the range.

**Test.** `TestSpanConventions`.
