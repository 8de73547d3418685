package usage

import (
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// sampleLimits are the numbers of files that a Measurement reads of each stratum.
type sampleLimits struct{ manifestCount, partCount int }

var defaultLimits = sampleLimits{manifestCount: 16, partCount: 512}

// weightedPart is a part or a manifest file, and the bytes that it stands for.
type weightedPart struct {
	*catalog.Part
	weight float64
}

// divideIntoStrata returns the parts of each signal, and those with several segments.
func divideIntoStrata(parts []weightedPart) (strata [model.SignalCount + 1][]weightedPart) {
	for _, entry := range parts {
		index := model.SignalCount
		if len(entry.Segments) == 1 {
			index = int(entry.Segments[0].Signal)
		}
		strata[index] = append(strata[index], entry)
	}
	return strata
}

// drawSample returns up to maxCount of parts, with the same total weight. It takes those at equal distances in the
// cumulative weight. Merged parts hold ranges of services, so in the order of those, each range gets its share of the sample.
func drawSample(parts []weightedPart, maxCount int) (sample []weightedPart) {
	if len(parts) <= maxCount {
		return parts
	}
	// A sort of millions of parts would take seconds. Those of one group are already in about the order of their times.
	byService := map[string][]weightedPart{}
	var totalWeight, precedingWeight, drawnCount float64
	for _, entry := range parts {
		service := entry.Segments[0].FirstService
		byService[service], totalWeight = append(byService[service], entry), totalWeight+entry.weight
	}
	distance := totalWeight / float64(maxCount)
	for _, service := range slices.Sorted(maps.Keys(byService)) {
		for _, entry := range byService[service] {
			precedingWeight += entry.weight
			if count := math.Round(precedingWeight / distance); count > drawnCount {
				sample, drawnCount = append(sample, weightedPart{entry.Part, (count - drawnCount) * distance}), count
			}
		}
	}
	return sample
}
