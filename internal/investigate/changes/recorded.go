package changes

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Recording is what a record with semconv.ChangeKindKey states.
type Recording struct {
	Record          Record
	ID              string
	Services, Hosts []string // Sorted.
}

// addRecording keeps one recording for the instances of a service that each log the same statement.
func (g *group) addRecording(added Recording) {
	if !slices.ContainsFunc(g.Recordings, func(known Recording) bool {
		return added.Record.Service != semconv.ChangeService && known.Record.Service == added.Record.Service &&
			slices.Equal(known.Services, added.Services) && slices.Equal(known.Hosts, added.Hosts)
	}) {
		g.Recordings = append(g.Recordings, added)
	}
}

// SplitRecordings replaces each of joined that has Recordings by one change for each, with the time, ID and targets that
// it states. The inferred records remain as evidence.
func SplitRecordings(joined []Change) (split []Change) {
	for _, change := range joined {
		if change.Recordings == nil {
			split = append(split, change)
		}
		for _, recording := range change.Recordings {
			record := recording.Record
			recorded := Change{
				Times: model.TimeRange{Start: record.TimeNanos, End: record.TimeNanos + 1}, Kind: record.Kind,
				ID: recording.ID, Services: recording.Services, Hosts: recording.Hosts, Recordings: []Recording{recording},
				IsUntargeted: len(recording.Services)+len(recording.Hosts) == 0,
				Records:      []Record{record}, RecordCount: change.RecordCount - len(change.Recordings) + 1,
			}
			for _, evidence := range change.Records {
				if evidence.Service != record.Service || evidence.Template != record.Template {
					recorded.Records = append(recorded.Records, evidence)
				}
			}
			split = append(split, recorded)
		}
	}
	return split
}

// attachEvidence adds each of inferred to the nearest of declared that it describes, and returns all remaining groups in
// time order.
func attachEvidence(declared, inferred []*group) []*group {
	declaredByLink := map[link][]*group{}
	for _, g := range declared {
		for l := range g.links {
			declaredByLink[l] = append(declaredByLink[l], g)
		}
	}
	groups := slices.Clone(declared)
	for _, evidence := range inferred {
		var candidates []*group
		sharesIdentifier := map[*group]bool{}
		for l := range evidence.links {
			for _, g := range declaredByLink[l] {
				if g.acceptsEvidence(evidence, l) {
					candidates = append(candidates, g)
					sharesIdentifier[g] = sharesIdentifier[g] || l.maxGapNanos == maxIdentifierGap
				}
			}
		}
		if len(candidates) == 0 {
			groups = append(groups, evidence)
			continue
		}
		measureGap := func(g *group) int64 {
			return max(g.first.changeNanos-evidence.Times.Start, evidence.Times.Start-g.first.changeNanos)
		}
		nearest := slices.MinFunc(candidates, func(left, right *group) int {
			return cmp.Or(cmp.Compare(measureGap(left), measureGap(right)), compareRecords(left.first, right.first))
		})
		nearest.addEvidence(evidence, sharesIdentifier[nearest])
	}
	slices.SortStableFunc(groups, func(left, right *group) int { return cmp.Compare(left.Times.Start, right.Times.Start) })
	return groups
}

// acceptsEvidence reports whether evidence, which shares l with the declared change g, describes g.
func (g *group) acceptsEvidence(evidence *group, l link) bool {
	// A summary also names the change that it reverts, so only a stated ID reaches back.
	leadNanos := maxKindGap
	if evidence.ID != "" && evidence.ID == g.Recordings[0].ID {
		leadNanos = l.maxGapNanos
	}
	isOfTargets := len(g.Recordings[0].Services) == 0 || !evidence.isNamed || len(evidence.Services) == 0 ||
		slices.ContainsFunc(evidence.Services, func(name string) bool { return slices.Contains(g.Services, name) })
	isOfChange := l.maxGapNanos == maxIdentifierGap ||
		evidence.Kind != semconv.ChangeMessage && (g.ID == evidence.ID || g.ID == "" || evidence.ID == "")
	return isOfTargets && isOfChange && g.first.changeNanos-evidence.Times.End <= leadNanos &&
		evidence.Times.Start-g.Times.End <= l.maxGapNanos
}

// addEvidence adds the records of evidence to g, and the instances that they show it to have reached. They date g only
// if sharesIdentifier.
func (g *group) addEvidence(evidence *group, sharesIdentifier bool) {
	if g.Times.End = max(g.Times.End, evidence.Times.End); sharesIdentifier {
		g.Times.Start = min(g.Times.Start, evidence.Times.Start)
	}
	if evidence.isNamed {
		g.Services = sortDistinct(slices.Concat(g.Services, evidence.Services))
		g.Hosts, g.IsUntargeted = sortDistinct(slices.Concat(g.Hosts, evidence.Hosts)), false
	}
	g.RecordCount += evidence.RecordCount
	for _, record := range evidence.Records {
		g.addRecord(record)
	}
}
