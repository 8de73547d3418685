# A returned machine took its name back during a pause

Status: fixed

Found by an independent model tester. Two replaced machines booted again and waited. An 8 s pause of their replacements
made the catalog forget all copies of both, and reads failed permanently.

**Cause.** A retired directory took a new identity and retried its registration for ever. The catalog accepted it after
3 s of silence.

**Fix.** A retired directory exits unchanged while another has its name. See [the duplicate host
name](duplicate-host-name-destroys-quorum.md).

**Test.** `TestReturnedMachineExitsAndLeavesItsReplacement`.
