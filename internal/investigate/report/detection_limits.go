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
	var services []*detect.Findings
	for service := range scope.IterateFindings() {
		if limits := service.MinDetectable; limits.FailureShare > 0 && limits.FailureShare < 1 || limits.LatencyRatio > 0 {
			services = append(services, service)
		}
	}
	if len(services) == 0 {
		return " The smallest detectable change is unknown."
	}
	slices.SortFunc(services, func(left, right *detect.Findings) int {
		first, second := left.MinDetectable, right.MinDetectable
		return cmp.Or(cmp.Compare(cmp.Or(first.FailureShare, 1), cmp.Or(second.FailureShare, 1)),
			cmp.Compare(first.LatencyRatio, second.LatencyRatio), strings.Compare(left.Service, right.Service))
	})
	typical, worst := services[(len(services)-1)/2], services[len(services)-1]
	if root := scope.Services[scope.Root]; slices.Contains(services, root) {
		typical = root
	}
	text = " The smallest detectable change was " + formatLimits(typical.MinDetectable) + " in " + typical.Service
	if worst != typical {
		text += ", and " + formatLimits(worst.MinDetectable) + " in " + worst.Service + ", the least sensitive"
	}
	if unknownCount := len(scope.Services) - len(services); unknownCount > 0 {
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
