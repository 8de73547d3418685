package main

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/optimize"
)

// featureOrder gives each feature its index in a vector of weights.
var featureOrder = slices.Sorted(maps.Keys(priors))

// example is a choice as vectors. Its first rightCount rows are right.
type example struct {
	rows       [][]float64
	rightCount int
}

func convertChoices(choices []choice) (examples []example) {
	for _, c := range choices {
		converted := example{rightCount: len(c.Right)}
		for _, features := range slices.Concat(c.Right, c.Wrong) {
			row := make([]float64, len(featureOrder))
			for index, feature := range featureOrder {
				row[index] = features[feature]
			}
			converted.rows = append(converted.rows, row)
		}
		examples = append(examples, converted)
	}
	return examples
}

func (e *example) computeScores(weights []float64) []float64 {
	scores := make([]float64, len(e.rows))
	for index, row := range e.rows {
		scores[index] = floats.Dot(row, weights)
	}
	return scores
}

// computeLoss returns the negative log probability of the right hypotheses, and adds its derivative to gradient.
func (e *example) computeLoss(weights, gradient []float64) float64 {
	scores := e.computeScores(weights)
	total, right := floats.LogSumExp(scores), floats.LogSumExp(scores[:e.rightCount])
	for index, row := range e.rows {
		slope := math.Exp(scores[index] - total)
		if index < e.rightCount {
			slope -= math.Exp(scores[index] - right)
		}
		floats.AddScaled(gradient, slope, row)
	}
	return total - right
}

// fitWeights returns the most probable weights of a conditional logit model, given priors and choices.
func fitWeights(choices []choice) ([]float64, error) {
	examples, means := convertChoices(choices), make([]float64, len(featureOrder))
	for index, feature := range featureOrder {
		means[index] = priors[feature].mean
	}
	computeLoss := func(gradient, weights []float64) (loss float64) {
		for index, feature := range featureOrder {
			z := (weights[index] - means[index]) / priors[feature].deviation
			loss, gradient[index] = loss+z*z/2, z/priors[feature].deviation
		}
		for index := range examples {
			loss += examples[index].computeLoss(weights, gradient)
		}
		return loss
	}
	result, err := optimize.Minimize(optimize.Problem{
		Func: func(weights []float64) float64 { return computeLoss(make([]float64, len(weights)), weights) },
		Grad: func(gradient, weights []float64) { computeLoss(gradient, weights) },
	}, means, &optimize.Settings{GradientThreshold: 1e-3}, &optimize.BFGS{})
	if err != nil {
		return nil, fmt.Errorf("fit choice_count=%d: %w", len(choices), err)
	}
	return result.X, nil
}

// joinTables returns the choices of all tables other than omittedName.
func joinTables(tables map[string][]choice, omittedName string) (choices []choice) {
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		if name != omittedName {
			choices = append(choices, tables[name]...)
		}
	}
	return choices
}
