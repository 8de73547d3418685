package detect

import "github.com/epochstore/epochstore/internal/investigate/changepoint"

// NamedSeverity makes the symptom that a request names outrank the others.
const NamedSeverity = 3

// NamedShareTest applies to the share of the records that match the filter of a request's symptom.
var NamedShareTest = changepoint.Test{
	Distribution: changepoint.Binomial, MinRatio: 1.3, MinDifference: 0.002, MaxDifference: 0.05, RecurrenceEvidence: 1,
}
