# Restart time

## Problem

A restart of all five nodes, from SIGTERM until every node was ready, took 2.6 s whatever the amount of data. Two timeouts made up most of it:

1. Each node waited 1 s to hand its leaderships to peers that were stopping too, and that therefore ignored the transfer.
2. After the start, each group waited its election timeout of 1 to 1.5 s for a leader that did not exist.

## Changes

- A stopping node sends `consensus.stopping` to the other voters. They choose no stopping node as a successor, and stop waiting when none is left.
- A restarted replica starts one pre-vote when the other voters have answered its queries, 150 ms later for each voter before it in the
  membership. A pre-vote changes nothing in a group that has a leader, so the restart of one node starts no election.
- A query from a peer makes a waiting replica repeat its own queries at once, instead of within 200 ms.

The [checks for old disks](lost-and-old-disks.md) are unchanged: the pre-vote comes after them and passes the same test of the candidate's log.
Four restarts each, on a shared machine, had medians of 2,617 ms before and 604 ms after. The changes were not timed separately.

## What it exposed

The fault suite then failed in `restart_with_wrong_clocks`. Shards now elected leaders before their nodes had loaded the catalog, and so its
replicated clock. A leader whose own clock was 3 hours behind refused valid watermarks with 400, and would have dropped valid records as
lying in the future. The window had always existed, behind the election timeout. Such a leader now answers 503 wherever it would reject
something (`TestLeaderWithoutCatalogRejectsNothingPermanently`).
