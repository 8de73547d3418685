# An empty value lost the rest of its line

Status: fixed

**Found by** an independent model tester.

**Symptom.** Under `--attribute token`, `"/pay?token=" rt=1` lost all after the quote. No release had it.

**Cause.** The closing quote was taken for the start of a truncated value.

**Fix.** The scanner tracks the open quotations of a line. A plain parity was rejected, because `5"` and `it's` break it.

**Cost.** None known; not measured.

**Test.** `TestFieldAtTheEndOfAQuotationKeepsTheRestOfItsLine`.
