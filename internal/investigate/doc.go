// Package investigate traces an anomaly to evidence-backed causes under one snapshot.
// docs/investigations.md describes the method.
//
// Invariants:
//   - A Result, apart from its ID, is a function of the snapshot and the request. It does not depend on the
//     clock, on map order, on the node or on the order in which records are read.
//   - Missing data is never evidence: a count is compared only over time that its sources have covered.
package investigate
