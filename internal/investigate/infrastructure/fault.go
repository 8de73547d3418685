package infrastructure

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Fault is the hypothesis that something degrades several services.
type Fault struct {
	// Key is a resource attribute. Without it, the fault is that of all calls to CalleeClass.
	Key         string
	Values      []string
	CalleeClass CalleeClass
	// RequestExtent and CallExtent select the requests that are bad outside their calls, and the calls that are bad
	// outside their handlers.
	RequestExtent, CallExtent Extent
	// Evidence is the log Bayes factor over the best set of faults of single services, and Gain that over no fault.
	Evidence, Gain float64
	// HasControlGroup means that the same services are healthy on other instances.
	HasControlGroup bool
	// HasSeveralCallees means that most of Services have degraded calls to more than one callee.
	HasSeveralCallees bool
	// FailsRequests means that most of the services whose requests it degrades fail them outside their calls.
	FailsRequests bool
	// IsWide means that the fault degrades much of the scope, also outside the Table. FindFaults does not set it.
	IsWide bool
	// Services have degraded instances with Values or, without a Key, degraded calls. They are sorted.
	Services []string
	// Explained has the edges whose degradation it accounts for, the clearest first, and Unexplained those that need
	// another fault.
	Explained, Unexplained []Edge
}

// minGain is the gain from which a group counts as degraded.
const minGain = 2

// FindFaults returns the likeliest few faults of several services, by descending Evidence.
func (t *Table) FindFaults() (faults []*Fault) {
	const maxExaminedCount, maxFaultCount = 8, 3
	if len(t.groups) < 2 {
		return nil
	}
	e := newEvaluator(t)
	local, shared := e.listHypotheses()
	baseline := explanation{gains: make([]float64, len(t.groups))}
	slices.SortStableFunc(shared, func(left, right *hypothesis) int {
		return cmp.Compare(baseline.computeImprovement(right), baseline.computeImprovement(left))
	})
	baseline.addBest(local)
	for _, h := range shared[:min(len(shared), maxExaminedCount)] {
		if slices.ContainsFunc(faults, func(f *Fault) bool {
			return f.Key == h.key && (h.key == "" || len(h.values) == 1 && f.CallExtent != Between && slices.Contains(f.Values, h.values[0]))
		}) {
			continue
		}
		x := explanation{gains: make([]float64, len(t.groups))}
		x.addHypothesis(h)
		x.addBest(slices.Concat(local, slices.DeleteFunc(slices.Clone(shared), func(other *hypothesis) bool {
			return other.key != h.key || other.extents[0] != h.extents[0] && other.extents[1] != h.extents[1] ||
				len(other.values) != 1 || len(h.values) != 1 ||
				semconv.ClassifyKey(h.key) != semconv.KeyInstance
		})))
		if fault := e.describeFault(&x); fault != nil && x.score > baseline.score-faultCost {
			fault.Evidence, faults = x.score-baseline.score, append(faults, fault)
		}
	}
	slices.SortStableFunc(faults, func(left, right *Fault) int { return cmp.Compare(right.Evidence, left.Evidence) })
	return faults[:min(len(faults), maxFaultCount)]
}

// explanation is a set of simultaneous faults. Each group counts with the one that explains it best.
type explanation struct {
	hypotheses []*hypothesis
	gains      []float64 // By group.
	score      float64
}

func (x *explanation) computeImprovement(h *hypothesis) float64 {
	improvement := -h.getCost()
	for _, g := range h.gains {
		improvement += max(g.value-x.gains[g.groupIndex], min(g.value, 0))
	}
	return improvement
}

func (x *explanation) addHypothesis(h *hypothesis) {
	x.score, x.hypotheses = x.score+x.computeImprovement(h), append(x.hypotheses, h)
	for _, g := range h.gains {
		x.gains[g.groupIndex] = max(x.gains[g.groupIndex], g.value)
	}
}

// addBest adds the best of candidates for as long as that raises the score.
func (x *explanation) addBest(candidates []*hypothesis) {
	for candidates = slices.Clone(candidates); ; {
		var best *hypothesis
		bestImprovement := 0.0
		// An improvement can only fall as hypotheses are added.
		candidates = slices.DeleteFunc(candidates, func(h *hypothesis) bool {
			improvement := x.computeImprovement(h)
			if improvement > bestImprovement {
				best, bestImprovement = h, improvement
			}
			return improvement <= 0
		})
		if best == nil {
			return
		}
		x.addHypothesis(best)
	}
}

// describeFault returns the Fault of the first hypothesis of x and of those with its key, or nil if too few services
// show it.
func (e *evaluator) describeFault(x *explanation) *Fault {
	first := x.hypotheses[0]
	fault := &Fault{
		Key: first.key, CalleeClass: first.calleeClass, RequestExtent: first.extents[0], CallExtent: first.extents[1],
	}
	gains, services, callees, controlGain := make([]float64, len(e.groups)), map[string]float64{}, map[string]bool{}, 0.0
	for _, h := range x.hypotheses {
		if h != first && h.service+h.key+first.key == "" && 3*h.sumGains() > first.sumGains() {
			return nil // The requests are as degraded as the calls, so the machines are busy.
		} else if h != first && (h.service != "" || h.key == "") {
			continue
		}
		fault.Values, fault.Gain = append(fault.Values, h.values...), fault.Gain+h.sumGains()
		e.selectMembers(h)
		for _, g := range h.gains {
			if gains[g.groupIndex] = max(gains[g.groupIndex], g.value); g.value >= max(minGain, x.gains[g.groupIndex]/2) {
				for service := range e.listDegradedServices(h, e.groups[g.groupIndex]) {
					services[service] += g.value
				}
				callees[e.groups[g.groupIndex].Callee] = true
				controlGain += max(g.value-max(e.uniformGains[g.groupIndex], 0), 0)
			}
		}
	}
	// Any two services have some label in common, and two bad instances often a zone.
	minServiceCount := 2
	if fault.HasControlGroup = controlGain >= max(faultCost, fault.Gain/10); fault.Key != "" &&
		(!fault.HasControlGroup || fault.CallExtent == NoEnd && semconv.ClassifyKey(fault.Key) != semconv.KeyInstance) {
		minServiceCount = 3
	}
	// Nearly every label of its only caller selects the requests of a faulty service.
	if !fault.HasControlGroup && fault.RequestExtent == ClientEnd {
		return nil
	}
	fault.Services = slices.Sorted(maps.Keys(services))
	maps.DeleteFunc(services, func(_ string, gain float64) bool { return gain < faultCost })
	if len(services) < minServiceCount || fault.Key == "" && len(callees) < 2 ||
		len(fault.Values) == 1 && e.hasDegradedControlGroup(first) {
		return nil
	}
	gainsByEdge, calleeCounts := map[Edge]float64{}, map[string]int{}
	var degradedCount, failingCount int
	for index, g := range e.groups {
		if g.IsCall && gains[index] >= faultCost {
			calleeCounts[g.Service]++
		} else if gains[index] >= faultCost {
			if degradedCount++; g.failedCount > g.slowCount {
				failingCount++
			}
		}
		if gainsByEdge[g.Edge] = gains[index]; x.gains[index] > 3*gains[index]+minGain {
			fault.Unexplained = append(fault.Unexplained, g.Edge)
		} else if gains[index] > 0 {
			fault.Explained = append(fault.Explained, g.Edge)
		}
	}
	maps.DeleteFunc(calleeCounts, func(_ string, count int) bool { return count < 2 })
	fault.HasSeveralCallees, fault.FailsRequests = 2*len(calleeCounts) > len(services), 2*failingCount > degradedCount
	slices.SortStableFunc(fault.Explained, func(left, right Edge) int {
		return cmp.Compare(gainsByEdge[right], gainsByEdge[left])
	})
	return fault
}

// hasDegradedControlGroup reports whether, in the groups of h, the other records are bad half as often as its own.
func (e *evaluator) hasDegradedControlGroup(h *hypothesis) bool {
	e.selectMembers(h)
	var badCount, expectedCount float64
	for _, groupGain := range h.gains {
		g := e.groups[groupGain.groupIndex]
		affected := e.sumRecords(g, h.getExtent(g), 0)
		if affected.Weight == 0 || e.hasUnknownPlacement(g) {
			continue
		}
		others := changepoint.Sample{Sum: -affected.Sum, Weight: -affected.Weight}
		for _, c := range g.cells {
			addSample(&others, c.Sample)
		}
		badCount, expectedCount = badCount+others.Sum, expectedCount+float64(others.Weight*affected.GetLevel())
	}
	return 2*badCount > expectedCount+1
}

// listDegradedServices returns the services of those members of h that have bad records in g.
func (e *evaluator) listDegradedServices(h *hypothesis, g *group) map[string]bool {
	services, extent := map[string]bool{}, h.getExtent(g)
	for _, c := range g.cells {
		client, server := e.valueIndexes[c.client], e.valueIndexes[c.server]
		if c.Sum == 0 || !extent.includes(client, server) {
			continue
		}
		if client > 0 && extent != ServerEnd {
			services[e.instances[c.client].service] = true
		}
		if server > 0 && extent != ClientEnd {
			services[e.instances[c.server].service] = true
		}
	}
	return services
}
