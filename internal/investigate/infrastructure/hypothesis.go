package infrastructure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Extent says at which ends of a request or call the instances of a fault degrade it.
type Extent uint8

// The extents.
const (
	NoEnd Extent = iota
	ServerEnd
	ClientEnd
	EitherEnd
	OneEnd  // Exactly one end, as for the uplink of a zone.
	Between // One end has the first value, and the other the second.
)

// includes reports whether e applies, given for each end 0 or the 1-based index of its value.
func (e Extent) includes(client, server uint8) bool {
	switch e {
	case ServerEnd:
		return server > 0
	case ClientEnd:
		return client > 0
	case EitherEnd:
		return client+server > 0
	case OneEnd:
		return (client > 0) != (server > 0)
	default:
		return e == Between && client*server == 2
	}
}

// hypothesis is one fault of some instances.
type hypothesis struct {
	// service is empty if the instances belong to several. key is empty if they are all those of service or of the table.
	service, key string
	values       []string
	// members has the indexes of the instances with each value, and valueCount is the number of values of key.
	members    [][]int
	valueCount int
	// calleeClass, if not 0, selects the calls that it degrades.
	calleeClass CalleeClass
	// affectedShare, if not 0, replaces usualAffectedShare.
	affectedShare float64

	// extents has that for the requests and that for the calls.
	extents [2]Extent
	gains   []gain
}

// gain is the log likelihood ratio of the records of a group under a hypothesis, against no fault.
type gain struct {
	groupIndex int
	value      float64
}

// usualAffectedShare is that of the exposed groups which a fault degrades. A slow disk spares a service without files.
// A fault of all calls can have partialAffectedShare instead, as one of DNS spares the clients that cache names. It
// would otherwise lose to a zone, which is taken to have a third of the callees whose placement is unknown.
const usualAffectedShare, partialAffectedShare = 0.8, 0.4

// faultCost is the log odds against a further, unrelated fault at the same time.
const faultCost = 4

func (h *hypothesis) getCost() float64 {
	return faultCost + portable.Log(float64(max(h.valueCount, 1)))
}

func (h *hypothesis) getExtent(g *group) Extent {
	if g.IsCall {
		return h.extents[1]
	}
	return h.extents[0]
}

func (h *hypothesis) sumGains() (total float64) {
	for _, g := range h.gains {
		total += g.value
	}
	return total
}

// likelihood has, for each of a few sizes of a fault, the log likelihood ratios of one bad and of one good record.
type likelihood [4][2]float64

func newLikelihood(baseline changepoint.Sample) (l likelihood) {
	// The thresholds of slow spans come from the same baseline, which therefore understates the usual share.
	usual := min((baseline.Sum+0.25)/(baseline.Weight+5)+0.005, 0.9)
	for index, share := range [len(l)]float64{0.08, 0.25, 0.55, 0.92} {
		l[index] = [2]float64{portable.Log(1 + share*(1-usual)/usual), portable.Log(1 - share)}
	}
	return l
}

// computeLogRatio returns the log Bayes factor of a fault of the records of sample. Bad records come in bursts, so many
// records count less than their number.
func (l *likelihood) computeLogRatio(sample changepoint.Sample) float64 {
	const maxEffectiveCount = 200
	var terms [len(l)]float64
	for index, ratios := range l {
		terms[index] = (float64(sample.Sum*ratios[0]) + float64((sample.Weight-sample.Sum)*ratios[1])) /
			(1 + sample.Weight/maxEffectiveCount)
	}
	largest, total := slices.Max(terms[:]), 0.0
	for _, term := range terms {
		total += portable.Exp(term - largest)
	}
	return largest + portable.Log(total/float64(len(terms)))
}

// mixLogs returns the logarithm of share × e^first + (1 − share) × e^second.
func mixLogs(share, first, second float64) float64 {
	return portable.AddLogs(portable.Log(share)+first, portable.Log(1-share)+second)
}

// evaluator computes the gains of hypotheses.
type evaluator struct {
	*Table
	likelihoods      []likelihood
	groupsByInstance [][]int
	// uniformGains has the log Bayes factor of a fault of all records of each group.
	uniformGains []float64
	// valueIndexes has, during the evaluation of a hypothesis, 0 or the 1-based index of the value of each instance.
	valueIndexes []uint8
}

func newEvaluator(t *Table) *evaluator {
	e := &evaluator{
		Table: t, groupsByInstance: make([][]int, len(t.instances)), valueIndexes: make([]uint8, len(t.instances)),
	}
	for index, g := range t.groups {
		var total changepoint.Sample
		for _, c := range g.cells {
			addSample(&total, c.Sample)
			for _, end := range [...]int{c.client, c.server} {
				if known := e.groupsByInstance[end]; len(known) == 0 || known[len(known)-1] != index {
					e.groupsByInstance[end] = append(known, index)
				}
			}
		}
		e.likelihoods = append(e.likelihoods, newLikelihood(g.baseline))
		e.uniformGains = append(e.uniformGains, e.likelihoods[index].computeLogRatio(total))
	}
	return e
}

func (e *evaluator) selectMembers(h *hypothesis) {
	clear(e.valueIndexes)
	for index, members := range h.members {
		for _, member := range members {
			e.valueIndexes[member] = uint8(index + 1)
		}
	}
}

// hasUnknownPlacement reports whether g has the calls to a callee that can run anywhere in the infrastructure.
func (e *evaluator) hasUnknownPlacement(g *group) bool {
	return g.IsCall && g.calleeClass != ExternalServices && len(g.servers) == 1 &&
		e.instances[g.servers[0]].attributes == nil
}

// sumRecords returns the records of g within extent. A positive serverValue replaces that of each server.
func (e *evaluator) sumRecords(g *group, extent Extent, serverValue uint8) (total changepoint.Sample) {
	for _, c := range g.cells {
		if extent.includes(e.valueIndexes[c.client], max(e.valueIndexes[c.server], serverValue)) {
			addSample(&total, c.Sample)
		}
	}
	return total
}

// computeGain returns the gain of h with extent in one group.
func (e *evaluator) computeGain(h *hypothesis, extent Extent, groupIndex int) float64 {
	affectedShare := cmp.Or(h.affectedShare, usualAffectedShare)
	g := e.groups[groupIndex]
	computeRatio := func(serverValue uint8) float64 {
		if sample := e.sumRecords(g, extent, serverValue); sample.Weight > 0 {
			return mixLogs(affectedShare, e.likelihoods[groupIndex].computeLogRatio(sample), 0)
		}
		return 0
	}
	ratio := computeRatio(0)
	if h.service == "" && semconv.IsLocationKey(h.key) && e.hasUnknownPlacement(g) {
		ratio = mixLogs(1/float64(max(h.valueCount, 2)), max(computeRatio(1), computeRatio(uint8(len(h.values)))), ratio)
	}
	return ratio
}

// evaluateHypothesis sets the extents and the gains of h. It chooses among extents for the requests and for the calls.
func (e *evaluator) evaluateHypothesis(h *hypothesis, extents [2][]Extent) {
	e.selectMembers(h)
	var groupIndexes []int
	for _, member := range slices.Concat(h.members...) {
		groupIndexes = append(groupIndexes, e.groupsByInstance[member]...)
	}
	for index := 0; index < len(e.groups) && h.service == ""; index++ {
		if e.uniformGains[index] > 0 && e.hasUnknownPlacement(e.groups[index]) {
			groupIndexes = append(groupIndexes, index)
		}
	}
	slices.Sort(groupIndexes)
	groupIndexes = slices.Compact(groupIndexes)
	for layer, isCall := range [...]bool{false, true} {
		var bestGains []gain
		bestTotal := 1.0
		for _, extent := range extents[layer] {
			var gains []gain
			total := 0.0
			for _, index := range groupIndexes {
				if g := e.groups[index]; g.IsCall == isCall && (h.calleeClass == 0 || h.calleeClass&g.calleeClass != 0) {
					gains = append(gains, gain{index, e.computeGain(h, extent, index)})
					total += gains[len(gains)-1].value
				}
			}
			if total > bestTotal {
				bestTotal, bestGains, h.extents[layer] = total, gains, extent
			}
		}
		h.gains = append(h.gains, bestGains...)
	}
}

// listHypotheses returns those that have a gain: the faults of single services, and those of several.
func (e *evaluator) listHypotheses() (local, shared []*hypothesis) {
	add := func(h *hypothesis, requestExtents, callExtents []Extent) {
		e.evaluateHypothesis(h, [...][]Extent{requestExtents, callExtents})
		// If all requests are slower, the services contend for their machines, or the baseline was quiet.
		if isLocal := h.service != "" || callExtents == nil; len(h.gains) > 0 && isLocal {
			local = append(local, h)
		} else if len(h.gains) > 0 {
			shared = append(shared, h)
		}
	}
	const maxZoneCount = 8
	candidates := e.listInstanceSets()
	for index, h := range candidates {
		add(h, []Extent{ServerEnd, ClientEnd}, []Extent{EitherEnd, ServerEnd, ClientEnd, OneEnd})
		if h.service != "" || h.valueCount > maxZoneCount || !semconv.IsLocationKey(h.key) {
			continue
		}
		for _, other := range candidates[:index] {
			if other.service == "" && other.key == h.key {
				add(&hypothesis{
					key: h.key, values: slices.Concat(other.values, h.values),
					members: slices.Concat(other.members, h.members), valueCount: h.valueCount * (h.valueCount - 1) / 2,
				}, nil, []Extent{Between})
			}
		}
	}
	all := [][]int{slices.Sorted(maps.Values(e.instanceIndexes))}
	add(&hypothesis{members: all}, []Extent{ServerEnd}, nil)
	for class := InternalServices; class <= InternalServices|ExternalServices|Datastores; class++ {
		usual := &hypothesis{members: all, calleeClass: class}
		partial := &hypothesis{members: all, calleeClass: class, affectedShare: partialAffectedShare}
		for _, h := range [...]*hypothesis{usual, partial} {
			e.evaluateHypothesis(h, [...][]Extent{nil, {ClientEnd}})
		}
		if partial.sumGains() > usual.sumGains()+faultCost {
			shared = append(shared, partial)
		} else if len(usual.gains) > 0 {
			shared = append(shared, usual)
		}
	}
	return local, shared
}

// listInstanceSets returns a hypothesis without gains for each distinct set of instances that a service, an attribute
// value or both select.
func (t *Table) listInstanceSets() (candidates []*hypothesis) {
	type selector struct{ service, key, value string }
	members, ranks := map[selector][]int{}, map[string]int{"": -1}
	for index := unknownInstance + 1; index < len(t.instances); index++ {
		selectors := []selector{{service: t.instances[index].service}}
		for key, value := range t.instances[index].attributes {
			if _, isKnown := ranks[key]; !isKnown {
				ranks[key] = semconv.RankSharedKey(key)
			}
			selectors = append(selectors, selector{t.instances[index].service, key, value}, selector{"", key, value})
		}
		for _, s := range selectors {
			members[s] = append(members[s], index)
		}
	}
	valueCounts := map[[2]any]int{}
	for s := range members {
		valueCounts[[2]any{s.service == "", s.key}]++
	}
	isListed := map[string]bool{}
	for _, s := range slices.SortedFunc(maps.Keys(members), func(left, right selector) int {
		return cmp.Or(cmp.Compare(right.service, left.service), cmp.Compare(ranks[left.key], ranks[right.key]),
			cmp.Compare(left.key, right.key), cmp.Compare(left.value, right.value))
	}) {
		identity := fmt.Sprint(members[s])
		if isListed[identity] || s.service == "" &&
			(s.key == "" || ranks[s.key] == semconv.NotShared || !t.hasOtherValue(s.key, s.value)) {
			continue
		}
		isListed[identity], candidates = true, append(candidates, &hypothesis{
			service: s.service, key: s.key, values: []string{s.value}, members: [][]int{members[s]},
			valueCount: valueCounts[[2]any{s.service == "", s.key}],
		})
	}
	return candidates
}

// hasOtherValue reports whether an instance is known to lack value. Every process has a location and an environment, so
// one that does not state them can have the same.
func (t *Table) hasOtherValue(key, value string) bool {
	isUniversal := semconv.IsLocationKey(key) || semconv.ClassifyKey(key) == semconv.KeyEnvironment
	return slices.ContainsFunc(t.instances, func(other instance) bool {
		otherValue, isStated := other.attributes[key]
		return other.attributes != nil && otherValue != value && (isStated || !isUniversal)
	})
}
