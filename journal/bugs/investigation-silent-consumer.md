# A consumer that stopped was inconclusive

Status: fixed

- **Found by** the live fleet.
- **Cause.** Only a backlog metric confirmed the silence of a consumer.
- **Fix.** If its traces are complete, as after it has closed its stream, it is the cause when its producer goes on and
  no other consumer has gained its rate.
- **What the data cannot distinguish.** While the traces are incomplete, a crashed consumer and a healthy one whose
  exporter is cut off send the same records: none. The result is then `inconclusive`, and names the silent service.
- **Cost.** One read of messages and four counts for each of up to four silent consumers.
- **Test.** `TestAnalyzeNamesASilentConsumerOnlyIfItsMessagesRemainUnprocessed`.
