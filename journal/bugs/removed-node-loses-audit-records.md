# `admin remove` lost the last audit records of its node

Status: fixed

**Found by** an independent model tester.

**Symptom.** The reads of a node's last second had no record, nor had the removal if that node served it.

**Cause.** A node that learned of its removal ended all tasks at once. Only a signal made it store its queue.

**Fix.** It first finishes its requests, and stores its records through the shards' leaders.

**Cost.** A removed node can take up to 25 s to exit.

**Test.** `TestRemovedNodeStoresItsLastAuditRecords`, which failed without the fix. A node that learns of its removal after a restart stores its spool too, which needs `TestUnregisteredNodeConfirmsItsRulesOnlyAfterItsRemoval` to pass. That failed without its fix.
