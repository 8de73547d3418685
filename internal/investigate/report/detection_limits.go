package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// describeDetectionLimits returns a space and the sentences with the smallest changes that would have been detected:
// in the investigated service, or else the median one, and in the least sensitive one.
func describeDetectionLimits(scope *localize.Scope) (text string) {
	names := slices.DeleteFunc(scope.ListServices(), func(name string) bool {
		return formatLimits(scope.Services[name].MinDetectable) == ""
	})
	if len(names) == 0 {
		return " The smallest detectable change is unknown."
	}
	slices.SortStableFunc(names, func(left, right string) int {
		first, second := scope.Services[left].MinDetectable, scope.Services[right].MinDetectable
		return cmp.Or(cmp.Compare(cmp.Or(first.FailureShare, 1), cmp.Or(second.FailureShare, 1)),
			cmp.Compare(first.LatencyRatio, second.LatencyRatio))
	})
	typical, worst := names[(len(names)-1)/2], names[len(names)-1]
	if slices.Contains(names, scope.Root) {
		typical = scope.Root
	}
	text = " The smallest detectable change was " + formatLimits(
		scope.Services[typical].MinDetectable,
	) + " in " + typical
	if worst != typical {
		text += ", and " + formatLimits(scope.Services[worst].MinDetectable) + " in " + worst + ", the least sensitive"
	}
	if unknownCount := len(scope.Services) - len(names); unknownCount > 0 {
		text += fmt.Sprintf(". It is unknown for %d of the services", unknownCount)
	}
	return text + "."
}

// formatLimits returns "" if both limits are unknown.
func formatLimits(limits detect.DetectionLimits) string {
	var clauses []string
	if limits.FailureShare > 0 && limits.FailureShare < 1 {
		clauses = append(clauses, fmt.Sprintf("%.1f points more failures", 100*limits.FailureShare))
	}
	if limits.LatencyRatio > 0 {
		clauses = append(clauses, fmt.Sprintf("%.1f times the latency", limits.LatencyRatio))
	}
	return strings.Join(clauses, " or ")
}
