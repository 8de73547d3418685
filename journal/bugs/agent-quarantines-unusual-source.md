# The agent acknowledged and then quarantined batches of an unusual source

Status: fixed

Found by an independent model tester. An application with a watermark and a tab, U+0085 or much invalid UTF-8 in its
`X-Source-Id` got 200, and the agent's client then refused to send each batch.

**Fix.** The agent quotes such a source or session, as Go does, before it checks the length.

**Test.** `TestIdentifiersWithControlCharactersAreDelivered`.
