# Ends that coverage misses or misdates

Status: open

**Found by** an independent model tester. 0.5.0 has all four. No fix was built.

| Name | Cause | Candidate |
|---|---|---|
| `overlapping_session_hides_stall` | A session that ran on beside its successor counts as ended once it is silent. | Leave it `unaccounted` without an end. Each restart with an overlap and no closure would then be listed for an hour. |
| `pod_deleted_during_failed_scrapes_never_ends` | Its only marker is that of the failure. | End it at the first scrape after the marker, and take the time between as run. |
| `fact_before_first_batch_ends_no_stream` | A fact ends only the streams that exist. | Apply it in the reader, which must then tell a late backlog from a new process with a held watermark. |
| `reused_name_makes_former_instance_late` | Only the last end of a name is kept. | End an instance at the first record of the next one with its name. |

Only the first covers a window wrongly.

**Test.** `TestStallOfASessionBesideItsSuccessorIsNotCovered` and `TestWindowsAfterAnEndAreCovered` are expected to fail.
