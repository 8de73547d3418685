package detect

import "github.com/epochstore/epochstore/internal/investigate/changepoint"

// The smallest changes that matter. docs/investigations.md lists them.
const (
	// A share of bad requests must double, and rise by its floor.
	failureFloor, rejectionFloor = 0.005, 0.03
	// outageShare is the rise of the share of failures that matters from any level.
	outageShare = 0.1
	// The typical duration must reach latencyRatio times its baseline plus latencyFloorMillis. Below degradedMillis
	// instead, and below degradedRatio, a cold process or a busy neighbor adds as much, and the symptom is provisional.
	latencyRatio, latencyFloorMillis = 1.35, 3.0
	degradedRatio, degradedMillis    = 4.0, 25.0
	// GroupLatencyRatio applies to one instance, and to a mean, which vary more.
	GroupLatencyRatio = 1.8
	// errorRateFloor is in errors per second.
	errorRateFloor = 0.03
	// A rate must fall to 1 / partialLossRatio in a step, and otherwise to 1 / LossRatio.
	partialLossRatio, LossRatio = 1.5, 3.0
	surgeRatio                  = 1.7
	// minSkippedShare is the share of the requests that must have reached a statement.
	minSkippedShare = 0.02
)

// The priors of the harmless hypotheses.
const (
	// falseDiscoveryRate is the level of e-BH for each of the four families of series that can vary much by chance.
	falseDiscoveryRate = 0.02 / 4
	// maxMissingEvidence is the evidence that the attributes of its spans can add to a symptom.
	maxMissingEvidence = 8.0
	// LatencyDrift is the changepoint.Test.SlowDeviation of the logarithm of a latency.
	LatencyDrift = 0.12
	// failureRecurrenceEvidence is the changepoint.Test.RecurrenceEvidence of failed requests.
	failureRecurrenceEvidence = 3.0
)

// The tests of the families of series.
var (
	FailureTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: failureFloor, MaxDifference: outageShare,
		IsFailureShare: true, RecurrenceEvidence: failureRecurrenceEvidence,
		TailRate: 2, // One event can fail a few requests.
	}
	RejectionTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: rejectionFloor, MaxDifference: 2 * outageShare,
		MinUsefulEvidence: changepoint.MinEvidence,
	}
	slowShareTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: failureFloor, MaxDifference: 2 * outageShare,
		BurstFactor: 2, TailRate: 1, MinUsefulEvidence: changepoint.MinEvidence,
	}
	ErrorRateTest = changepoint.Test{
		Distribution: changepoint.Poisson, MinRatio: 3, MinDifference: errorRateFloor, BurstFactor: 2, IsEpisodic: true,
		MinUsefulEvidence: changepoint.MinEvidence,
	}
	warningTest = changepoint.Test{
		Distribution: changepoint.Poisson, MinRatio: 3, MinDifference: 10 * errorRateFloor, BurstFactor: 2,
		MinUsefulEvidence: changepoint.MinEvidence,
	}
	missingLogTest = changepoint.Test{
		Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: partialLossRatio, GradualFactor: LossTest.GradualFactor,
	}
	LossTest = changepoint.Test{
		Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: partialLossRatio, BurstFactor: 1.5, IsEpisodic: true,
		RecurrenceEvidence: 2, GradualFactor: (1 - 1/LossRatio) / (1 - 1/partialLossRatio),
		MinUsefulEvidence: changepoint.MinEvidence,
	}
	SurgeTest = changepoint.Test{Distribution: changepoint.Poisson, MinRatio: surgeRatio, MinUsefulEvidence: changepoint.MinEvidence}
)
