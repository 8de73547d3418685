package attribution

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// computeCardinalityPenalty returns the deviance that corrects for selecting the best of valueCount values.
func computeCardinalityPenalty(valueCount int) float64 {
	return 2 * portable.Log(max(float64(valueCount)/usualValueCount, 1))
}

// MeasureAssociation returns by how much the Separator.Deviance of some conditions exceeds what chance reaches.
// matching has the records that meet them, and total all records. Each condition is the best of valueCounts[i] values.
func MeasureAssociation(matching, total changepoint.Sample, valueCounts ...int) float64 {
	others := changepoint.Sample{Sum: total.Sum - matching.Sum, Weight: total.Weight - matching.Weight}
	score := -chanceDeviance - float64(extraValuePenalty*(len(valueCounts)-1))
	if matching.Weight > 0 && others.Weight > 0 {
		score += changepoint.ComputeBinomialDeviance(matching, others)
	}
	for _, valueCount := range valueCounts {
		score -= computeCardinalityPenalty(valueCount)
	}
	return score
}
