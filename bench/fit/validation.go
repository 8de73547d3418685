package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// foldCount is the number of parts into which the cross-validation divides the cases.
const foldCount = 5

// getFold ignores the suite and the variant, so that all requests about one recording are in the same fold.
func (c *choice) getFold() int {
	name := strings.Join(strings.Split(c.Case, "/")[1:3], "/")
	return int(xxh3.HashString(name) % foldCount)
}

// writeValidation scores each table with weights, with those of the other folds, and with those of the other tables.
func writeValidation(output io.Writer, tables map[string][]choice, weights []float64) (err error) {
	var foldWeights [foldCount][]float64
	for fold := range foldWeights {
		others := slices.DeleteFunc(joinTables(tables, ""), func(c choice) bool { return c.getFold() == fold })
		if foldWeights[fold], err = fitWeights(others); err != nil {
			return err
		}
	}
	fmt.Fprintln(output, "| Table | Decision | Choices | Right, log loss | Cross-validated | Fitted on the other tables |")
	fmt.Fprintln(output, "|---|---|---|---|---|---|")
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		otherWeights, err := fitWeights(joinTables(tables, name))
		if err != nil {
			return err
		}
		for _, decision := range [...]string{decisionLocation, decisionMechanism, decisionTrigger, decisionFault} {
			choices := slices.DeleteFunc(slices.Clone(tables[name]), func(c choice) bool { return c.Decision != decision })
			if len(choices) > 0 {
				fmt.Fprintf(output, "| %s | %s | %d | %s | %s | %s |\n", name, decision, len(choices),
					formatAccuracy(choices, func(choice) []float64 { return weights }),
					formatAccuracy(choices, func(c choice) []float64 { return foldWeights[c.getFold()] }),
					formatAccuracy(choices, func(choice) []float64 { return otherWeights }))
			}
		}
	}
	return nil
}

func formatAccuracy(choices []choice, getWeights func(choice) []float64) string {
	var rightCount int
	var loss float64
	for index, e := range convertChoices(choices) {
		weights := getWeights(choices[index])
		if scores := e.computeScores(weights); slices.Max(scores[:e.rightCount]) > slices.Max(scores[e.rightCount:]) {
			rightCount++
		}
		loss += e.computeLoss(weights, make([]float64, len(weights)))
	}
	return fmt.Sprintf("%d, %.2f", rightCount, loss/float64(len(choices)))
}
