# 404 responses for deleted data were blamed on the caller

Status: fixed

- **Found by** the live fleet.
- **Cause.** Any rise of "not found" was the caller's fault.
- **Fix.** If URLs that succeeded in the baseline are now always rejected, the server is the cause.
- **What the data cannot distinguish.** Without URLs that recur, a caller with wrong IDs and a server that has lost its
  rows give the same spans. The result names the caller, and states both explanations.
- **Test.** `TestAnalyzeDistinguishesDeletedDataFromWrongRequests`.
