# Only the previous release rolls

0.6.0 rolled from 0.4.0 and 0.5.0, so each service asked for the cluster version before it used a newer command or query rule. The redesigns of 0.7.0 would have needed
a path for each of three versions. `MinClusterVersion` is now that of 0.6.0, which deleted 1,059 lines and added 297. Older clusters upgrade to 0.6.0 first, or stop and restart.

These gates stay, because they serve stored data and not running nodes:

- The catalog's replay. An entry must have the effect that it had when it was first applied.
- Stored rollups, whose format follows the version at which they were written.
- The leader's loops that run between the start of an old directory and its automatic finalization.

The tests of behavior at older versions are deleted with it. The roll now starts from the real 0.6.0, and the fixtures of all six releases still open.
