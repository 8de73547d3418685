// Package comparison ranks the conditions that distinguish a selection of records from a baseline.
//
// Groups and samples only propose conditions. The counts of a result are those of queries with its filters, so it is a
// function of the request and the snapshot.
package comparison

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	// maxPairedCandidates is the number of conditions whose pairs are counted.
	maxPairedCandidates = 6
	maxAliases          = 7
	// minPairGain keeps the pairs of one strong condition with anything that correlates from displacing it.
	minPairGain = 1.5
)

// Compare returns the differences between the sides of request.
func Compare(
	ctx context.Context, engine *query.Engine, snapshot catalog.Snapshot, request *Request,
) (*client.Comparison, error) {
	defer engine.HoldEpoch(snapshot)()
	r, all := newReader(engine, snapshot, request), &candidate{}
	if err := r.countCandidates(ctx, all); err != nil {
		return nil, err
	}
	result := &client.Comparison{
		Snapshot: snapshot.ID, Selection: describeSet(request.Selection, all.selection),
		Baseline: describeSet(request.Baseline, all.baseline), Differences: []client.Difference{},
	}
	if all.selection <= 0 || all.baseline <= 0 {
		return result, nil
	}
	hasRedundantPoints, err := r.hasRedundantPoints(ctx, all.counts)
	if err != nil {
		return nil, err
	}
	candidates, err := r.proposeCandidates(ctx, request, all.counts, hasRedundantPoints)
	if err == nil {
		candidates, err = r.verifyCandidates(ctx, candidates, all.counts)
	}
	if err != nil {
		return nil, err
	}
	for _, c := range rankCandidates(candidates, request.limit) {
		result.Differences = append(result.Differences, client.Difference{
			Filter: c.filters, SelectionCount: int64(c.selection), BaselineCount: int64(c.baseline), Aliases: c.aliases,
			SelectionShare: c.selection / all.selection, BaselineShare: c.baseline / all.baseline, Score: math.Ceil(c.score),
		})
	}
	return result, nil
}

func describeSet(side query.Request, count float64) client.ComparedSet {
	return client.ComparedSet{
		RecordSet: client.RecordSet{Start: side.Start.UTC(), End: side.End.UTC(), Filter: side.Filter}, Count: int64(count),
	}
}

// proposeCandidates returns single conditions that probably differ, the strongest first. A condition that tells
// redundant servers apart would count the points that total omits.
func (r *reader) proposeCandidates(
	ctx context.Context, request *Request, total counts, hasRedundantPoints bool,
) ([]*candidate, error) {
	isExcluded := func(field string) bool {
		return request.isDefiningField(field) || hasRedundantPoints && query.IsReplicaField(field)
	}
	var samples [2]sample
	err := admission.ForEach(ctx, len(samples), len(samples), func(ctx context.Context, side int) (err error) {
		samples[side], err = r.readSample(ctx, r.terms[side].records)
		for field := range samples[side] {
			if isExcluded(field) {
				delete(samples[side], field)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	table, err := r.countFields(ctx, listSampledFields(samples[0], samples[1]))
	var candidates, thresholds []*candidate
	for field, entry := range table {
		if !isExcluded(field) {
			candidates = append(candidates, listFieldCandidates(field, entry, total)...)
		}
	}
	for field := range samples[0] {
		if threshold := findThreshold(field, samples[0][field], samples[1][field]); threshold != nil {
			thresholds = append(thresholds, threshold)
		}
	}
	const maxThresholds = 2
	groups := groupByCounts(rankCandidates(candidates, (maxLimit+maxPairedCandidates)*maxAliases))
	groups = groups[:min(len(groups), request.limit+maxPairedCandidates)]
	return append(slices.Concat(groups...), rankCandidates(thresholds, maxThresholds)...), err
}

// equivalentFields has the attribute behind each intrinsic field.
var equivalentFields = map[string]string{
	"service": "resource.service.name", "version": "resource." + semconv.ServiceVersion, "host": "resource." + semconv.HostName,
}

func (r *Request) isDefiningField(field string) bool {
	return slices.ContainsFunc(r.definingFilters, func(filter query.Filter) bool {
		return filter.Field == field || equivalentFields[filter.Field] == field ||
			field == "severity" && strings.HasPrefix(filter.Field, field)
	})
}

// groupByCounts returns the candidates of different fields that have equal counts, and can therefore be aliases.
func groupByCounts(candidates []*candidate) (groups [][]*candidate) {
	for _, c := range candidates {
		index := slices.IndexFunc(groups, func(group []*candidate) bool {
			return group[0].counts == c.counts && !slices.ContainsFunc(group, c.hasFieldOf)
		})
		if index < 0 {
			groups = append(groups, []*candidate{c})
		} else if len(groups[index]) <= maxAliases {
			groups[index] = append(groups[index], c)
		}
	}
	return groups
}

// pair is the conjunction of two candidates.
type pair struct {
	*candidate
	first, second *candidate
}

// verifyCandidates counts singles and then their pairs exactly. It returns them with their scores, without the aliases,
// and without the pairs in which a condition adds nothing to the other.
func (r *reader) verifyCandidates(ctx context.Context, singles []*candidate, total counts) ([]*candidate, error) {
	if err := r.scoreCandidates(ctx, singles, total); err != nil {
		return nil, err
	}
	groups := groupByCounts(rankCandidates(singles, len(singles)))
	singles = slices.Concat(groups...)
	var pairs []pair
	var conjunctions, distinct []*candidate
	addPairs := func(first *candidate, others []*candidate) {
		for _, second := range others {
			conjunction := newConjunction(first, second)
			pairs, conjunctions = append(pairs, pair{conjunction, first, second}), append(conjunctions, conjunction)
		}
	}
	for _, group := range groups {
		distinct = append(distinct, group[0])
		addPairs(group[0], group[1:])
	}
	paired := listPairedCandidates(distinct, total)
	for index, first := range paired {
		addPairs(first, paired[index+1:])
	}
	err := r.scoreCandidates(ctx, conjunctions, total)
	for _, p := range pairs {
		if p.first.counts == p.second.counts && p.counts == p.first.counts {
			p.first.aliases, p.second.score = append(p.first.aliases, p.second.filters[0]), 0
		} else if p.score > minPairGain*max(p.first.score, p.second.score) && p.refines(p.first) && p.refines(p.second) {
			singles = append(singles, p.candidate)
		}
	}
	return singles, err
}

// scoreCandidates sets the exact counts of candidates, and their scores.
func (r *reader) scoreCandidates(ctx context.Context, candidates []*candidate, total counts) error {
	const batchSize = 8 // The cost of a query grows with the combinations of its aggregates' filters.
	batches := slices.Collect(slices.Chunk(candidates, batchSize))
	err := admission.ForEach(ctx, len(batches), readConcurrency, func(ctx context.Context, index int) error {
		return r.countCandidates(ctx, batches[index]...)
	})
	for _, c := range candidates {
		c.score = computeScore(c.counts, total, c.valueCounts...)
	}
	return err
}

// refines reports whether p is a difference among the records of member.
func (p pair) refines(member *candidate) bool {
	return isEnriched(p.counts, member.counts) && computeScore(p.counts, member.counts, 1) > 0
}

// listPairedCandidates returns the strongest conditions of different fields that the selection meets more often. The
// outcome of a request narrows down nothing.
func listPairedCandidates(singles []*candidate, total counts) (paired []*candidate) {
	for _, c := range singles {
		_, key, _ := strings.Cut(c.filters[0].Field, ".")
		if len(paired) < maxPairedCandidates && isEnriched(c.counts, total) && semconv.ClassifyKey(key) != semconv.KeyOutcome &&
			!slices.ContainsFunc(paired, c.hasFieldOf) {
			paired = append(paired, c)
		}
	}
	return paired
}
