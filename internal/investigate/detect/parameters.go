package detect

import (
	"math"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
)

// The smallest changes that matter. docs/investigations.md lists them.
const (
	// A share of bad requests must reach shareRatio times its baseline, plus its floor.
	shareRatio, failureFloor, rejectionFloor = 2.0, 0.005, 0.03
	// outageShare is the rise of the share of failures that matters from any level.
	outageShare = 0.1
	// The typical duration must reach latencyRatio times its baseline plus latencyFloorMillis. Below degradedMillis
	// instead, and below degradedRatio, a cold process or a busy neighbor adds as much, and the symptom is provisional.
	latencyRatio, latencyFloorMillis = 1.35, 3.0
	degradedRatio, degradedMillis    = 4.0, 25.0
	// GroupLatencyRatio applies to one instance, and to a mean, which vary more.
	GroupLatencyRatio = latencyRatio * latencyRatio
	// A rate or a backlog must change by RateRatio, and errors also by errorRateFloor, per second. For a step of the
	// requests, partialLossRatio or surgeRatio suffices.
	RateRatio, errorRateFloor    = 3.0, 0.03
	partialLossRatio, surgeRatio = 1.5, 1.7
	// minSkippedShare is the share of the requests that must have reached a statement.
	minSkippedShare = 0.02
)

// The priors of the harmless hypotheses.
const (
	// falseDiscoveryRate is the level of e-BH for each of the four families of series that can vary much by chance.
	falseDiscoveryRate = 0.02 / 4
	// maxMissingEvidence is the evidence that the attributes of its spans can add to a symptom.
	maxMissingEvidence = ClearEvidence / 2
	// maxFailureEvidence is that of each failed request, because one event can fail a few.
	maxFailureEvidence = 2
	// LatencyDrift is the changepoint.Test.SlowDeviation of the logarithm of a latency.
	LatencyDrift = 0.12
	// LongBurstFactor is the changepoint.Test.BurstFactor of rates, of tails and of single instances.
	LongBurstFactor = 2
	// WarmUpFactor is that of what a process can do while it starts.
	WarmUpFactor = LongBurstFactor * LongBurstFactor
)

// The tests of the families of series.
var (
	FailureTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: shareRatio, MinDifference: failureFloor, MaxDifference: outageShare,
		IsFailureShare: true, RecurrenceEvidence: changepoint.MinEvidence,
		TailRate: maxFailureEvidence,
	}
	RejectionTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: shareRatio, MinDifference: rejectionFloor, MaxDifference: 2 * outageShare,
		MinUsefulEvidence: changepoint.MinEvidence,
	}
	slowShareTest = changepoint.Test{
		Distribution: changepoint.Binomial, MinRatio: shareRatio, MinDifference: failureFloor, MaxDifference: 2 * outageShare,
		BurstFactor: LongBurstFactor, TailRate: changepoint.TailIndex, MinUsefulEvidence: changepoint.MinEvidence,
	}
	ErrorRateTest = changepoint.Test{
		Distribution: changepoint.Poisson, MinRatio: RateRatio, MinDifference: errorRateFloor, BurstFactor: LongBurstFactor, IsEpisodic: true,
		MinUsefulEvidence: changepoint.MinEvidence,
	}
	warningTest = changepoint.Test{
		Distribution: changepoint.Poisson, MinRatio: RateRatio, MinDifference: 10 * errorRateFloor, BurstFactor: LongBurstFactor,
		MinUsefulEvidence: changepoint.MinEvidence,
	}
	missingLogTest = changepoint.Test{
		Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: partialLossRatio, GradualFactor: LossTest.GradualFactor,
	}
	LossTest = changepoint.Test{
		Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: partialLossRatio, BurstFactor: math.Sqrt(LongBurstFactor), IsEpisodic: true,
		RecurrenceEvidence: changepoint.MinEvidence, GradualFactor: (1 - 1/RateRatio) / (1 - 1/partialLossRatio),
		MinUsefulEvidence: changepoint.MinEvidence,
	}
	SurgeTest = changepoint.Test{Distribution: changepoint.Poisson, MinRatio: surgeRatio, MinUsefulEvidence: changepoint.MinEvidence}
)
