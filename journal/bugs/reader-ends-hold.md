# Any reader could end a hold

Status: fixed

**Found by** an independent model tester.

**Symptom.** A key with only `read` ended the 7-day hold of an incident with `hold: 0s`, although the manual reserves that for admins.

**Cause.** The update checked no scope beyond `read`.

**Fix.** Without `admin`, `0s` gets 403 while a hold is active, and a shorter duration leaves the hold as it is.

**Cost.** A reader can no longer free a slot of `max_held_snapshots`. A node of 0.5.0 that takes the request, or owns the tenant's incidents, does not check.

**Test.** `TestOnlyAnAdministratorShortensAHold`.
