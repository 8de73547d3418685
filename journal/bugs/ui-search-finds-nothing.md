# A search for a trace ID or with other quotation marks found nothing

Status: fixed

**Found by** an independent model tester.

**Cause.** Every term was searched in the body, with its curly or unpaired quotation marks.

**Fix.** Curly marks delimit a phrase, and an unpaired one is dropped. A trace ID selects the records of that trace if the range has any, and is otherwise text, as a digest of the same form is.

**Test.** `TestExplorerHandlesInputVariants`, seen to fail.

**Cost.** One more query for a search of that form.
