// Package mover merges, uploads, moves, repairs and deletes the copies of a tier.Store. docs/tiers.md describes the
// policies. Its tests run clusters of all tier packages.
//
// Invariants:
//   - An intact file is removed from a part only when all remaining files have just been verified and, if their number
//     falls, the object has been found. The last file is removed only after the whole object has been verified.
//   - A file or object is deleted only when the catalog has marked it obsolete or no longer knows it.
//
// # Jobs
//
// The node with the lowest ID among those that are up and not lost is the planner. It derives jobs from the catalog,
// has no durable state, and plans a failed job again within 30 s. Only it reports the metrics of jobs, whose reason
// label is flushed, small_parts, retention, repair, age, drain, eviction, upload, refill, rebalance, metric_hour,
// metric_day or unarchive. A rebalance starts when a node with the right role or in another zone is available, or when
// a node has less than 75% of its share of a tier.
//
// # Merges
//
// The first merge combines the flushes of all shards, once the oldest has waited MergeDelay or enough have accumulated.
// Each output has one tenant, signal and time window and a range of services. It goes to the tier for its age, with its
// object. While the object store is slow or down, and after ColdWriteDuration, it gets only files, as do the hot and warm
// outputs of an overdue merge. Windows grow with age: by default 1 h for the first day, 6 h until day 4, and then 24 h.
// Shorter tier ages shorten them, down to 5 s.
//
// A part of 32 MiB is not small, nor is one whose index exceeds half of what a merge may open. Only metrics are merged
// beyond that, by hour and by day: see plan_series.go.
// Smaller parts of one window and tier are merged when they total 64 MiB, when 16 have been
// rewritten equally often, or when the window has ended and stayed unchanged for a quarter of its length. Small parts
// that were restored after a pin are not merged until it ends. A merge reserves memory for one decoded block per input,
// its pending rows, one output, and the remote inputs that span several windows.
//
// # Deletion
//
// Nodes delete the files that the catalog has marked as garbage after 2 s, and the planner deletes such objects after
// the next backup. Listings never decide a deletion, so an upload that completes after its reservation of 10 minutes
// leaves an unreferenced object.
package mover
