# A retry of cold rows needs the bucket

Status: open

Found by the history checker: up to three availability violations in a run of `history_check` or `history_zone_check`. It is a regression. A retry of a batch whose rows have only a cold object gets 503 while the
bucket is unreachable or answers a stale 404. 0.5.0 answered `duplicate`. For a stale 404, the message wrongly calls the object missing or damaged.

**Cause.** To store a resend of lost rows, `FindStoredRows` with `ChecksOnlyDamage` verifies the objects that can hold the batch, and `addStoredRows` makes each failure retryable.

**Not fixed.** Answering `duplicate` without the bucket would acknowledge a resend whose object is missing, which is the loss that the check prevents. A fix could answer `duplicate` if the catalog has no
finding for the part and the first attempt is recent. There is no Go test yet.
