package main

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
)

func TestCommittedWeightsAreThoseOfTheTables(t *testing.T) {
	tables, err := readTables(filepath.Base(tableDirectory))
	if err != nil {
		t.Fatal(err)
	}
	weights, err := fitWeights(joinTables(tables, ""))
	if err != nil {
		t.Fatal(err)
	}
	if len(parameters.Weights) != len(weights) {
		t.Errorf("weight_count=%d, expected %d; run go run ./bench/fit", len(parameters.Weights), len(weights))
	}
	for index, feature := range featureOrder {
		if actual := parameters.Weights[feature]; math.Abs(actual-weights[index]) > 0.01 {
			t.Errorf("feature=%s has weight=%g, expected %.2f; run go run ./bench/fit", feature, actual, weights[index])
		}
	}
}

func TestFitWeightsRecoversKnownOdds(t *testing.T) {
	var choices []choice
	for index := range 4000 {
		var c choice
		c.addHypothesis(explain.Features{parameters.Fault: 1}, index%4 > 0)
		c.addHypothesis(nil, index%4 == 0)
		choices = append(choices, c)
	}
	weights, err := fitWeights(choices)
	if err != nil {
		t.Fatal(err)
	}
	if actual := weights[slices.Index(featureOrder, parameters.Fault)]; math.Abs(actual-math.Log(3)) > 0.05 {
		t.Errorf("weight=%g, expected log(3)", actual)
	}
}
