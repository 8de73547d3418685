# The last scrape was not examined

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** With only metrics, scraped every 60 s, 20% failures gave the cause, then `no_anomaly` for 45 s, then the cause again.
- **Cause.** The default window moves back to the tenant's newest record, and was rounded down to 10 s. That cut off the whole last scrape.
- **Fix.** Without spans in scope, the cell of the newest record is searched too. Coverage still ends where it did.
- **Test.** `TestAnalyzeExaminesTheLastScrape`.
