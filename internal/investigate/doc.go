// Package investigate traces the symptoms in a snapshot to ranked causes with evidence. docs/investigations.md
// describes the method.
//
// This package does all I/O. Its subpackages are the steps, in this order: detect (with changepoint), callgraph,
// localize, attribution and report. resultstore keeps the results.
//
// Invariants:
//   - A result is a function of the snapshot and the request, on every node.
//   - Only the health rollups are read for every service. Details are read for the services whose health has moved,
//     and raw records only in bounded samples.
//   - No cause is reported without a symptom, and no_anomaly never spans time that is not covered.
package investigate
