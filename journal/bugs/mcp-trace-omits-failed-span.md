# MCP's `get_trace` omitted a failed span

Status: fixed

**Found by** an independent model tester (`read_tools_small_cases`).

**Symptom.** It said that it showed the failed spans, but omitted one with HTTP 500 and no error status.

**Cause.** It read only `status`.

**Fix.** It reads `outcome` too.

**Cost.** The tool reads one more field of each span.

**Test.** `TestPrintSpansShowsAShortSpanOnlyIfItHasFailed`.
