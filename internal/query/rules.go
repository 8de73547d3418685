package query

import (
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// compileShape applies the rules of the snapshot's cluster version. Before model.Version040, a task can run on a node
// of 0.3.0, and its result must not depend on that.
func (e *Engine) compileShape(snapshot catalog.Snapshot, shape scan.Shape) (*scan.Program, error) {
	if snapshot.Epoch == nil || snapshot.Epoch.ClusterVersion >= model.Version040 {
		shape.SelectsRecordedPoints = shape.Signal == model.Metrics
		return e.executor.Compile(shape)
	}
	shape.Conditions = expandExclusions(shape.Conditions)
	if shape.Grouping != nil {
		shape.Grouping = new(*shape.Grouping)
		shape.Grouping.Measures = slices.Clone(shape.Grouping.Measures)
		for index, measure := range shape.Grouping.Measures {
			shape.Grouping.Measures[index].Conditions = expandExclusions(measure.Conditions)
		}
		shape.Grouping.GroupBy = slices.Clone(shape.Grouping.GroupBy)
		for index, name := range shape.Grouping.GroupBy {
			if substitute, exists := kernel.StreamFieldSubstitutes[name]; exists && shape.Signal == model.Metrics {
				shape.Grouping.GroupBy[index] = substitute
			}
		}
	}
	return e.executor.Compile(shape)
}

// expandExclusions gives each literal of an OpNotEqual its own condition. That differs only for arrays.
func expandExclusions(conditions []kernel.Condition) (expandedConditions []kernel.Condition) {
	for _, condition := range conditions {
		literals := condition.Literals
		for ; condition.Op == OpNotEqual && len(literals) > 1; literals = literals[1:] {
			condition.Literals = literals[:1]
			expandedConditions = append(expandedConditions, condition)
		}
		condition.Literals = literals
		expandedConditions = append(expandedConditions, condition)
	}
	return expandedConditions
}
