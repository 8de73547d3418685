// Package investigate traces the symptoms in a snapshot to ranked causes with evidence. docs/investigations.md
// describes the method.
//
// This package and unfold do all reads. The other subpackages are the steps, in this order: detect (with changepoint),
// callgraph, localize, attribution and report. resultstore keeps the results, and steptimer measures the steps.
//
// A request is answered in one of two ways, which share the report. A search runs all steps. A projection measures the
// episodes of the snapshot's record (package analysis), which package analyzer has published from a search of the
// fleet, or as the continuation of one.
//
// Invariants:
//   - A result is a function of the snapshot and the request, on every node.
//   - Every service is read on a coarse timeline, and those that have moved on a finer one. Raw records are read in
//     bounded samples, and for the members of an overflow series.
//   - No cause is reported without a symptom, and no_anomaly never spans time that is not covered.
package investigate
