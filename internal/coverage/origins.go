package coverage

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const originsMethod = "coverage.origins.v2"

// OriginStates has the states of an Origin in the order of the listing.
var OriginStates = []string{
	stateLagging: "lagging", stateSilent: "silent", stateEnding: "ending", stateCurrent: "current", stateIdle: "idle",
	stateRetired: "retired",
}

// Origin is the progress of one signal of one instance.
type Origin struct {
	Service        string
	Instance       string
	Host           string
	Signal         model.Signal
	State          string
	Watermark      model.Time
	WatermarkKind  string
	DelaySeconds   float64     // From Watermark to the seal of the epoch.
	CoveredThrough *model.Time // Nil for a retired origin.
}

// OriginFilter selects origins. An empty field selects all.
type OriginFilter struct {
	Service  string         `cbor:"-"`
	Search   string         `cbor:"1,keyasint,omitempty"` // Part of the service or the instance, in any case.
	Instance string         `cbor:"2,keyasint,omitempty"` // An instance or a host.
	Signals  []model.Signal `cbor:"3,keyasint,omitempty"`
	States   []string       `cbor:"4,keyasint,omitempty"`
	After    *Origin        `cbor:"5,keyasint,omitempty"`
	Limit    int            `cbor:"6,keyasint,omitempty"`
	// BeforeTime selects the origins with a lower watermark. Only a spill sets it.
	BeforeTime int64 `cbor:"7,keyasint,omitempty"`
}

// OriginPage is some origins, by state and then by descending delay.
type OriginPage struct {
	Origins []Origin
	// Counts has the number of origins in each state, without OriginFilter's States, After and Limit.
	Counts map[string]int
}

func compareOrigins(a, b Origin) int {
	if a.State != b.State {
		return slices.Index(OriginStates, a.State) - slices.Index(OriginStates, b.State)
	}
	return cmp.Or(cmp.Compare(a.Watermark, b.Watermark), strings.Compare(a.Service, b.Service),
		strings.Compare(a.Instance, b.Instance), cmp.Compare(a.Signal, b.Signal))
}

func (p *OriginPage) sortAndTrim(limit int) {
	slices.SortFunc(p.Origins, compareOrigins)
	p.Origins = p.Origins[:min(len(p.Origins), cmp.Or(limit, math.MaxInt))]
}

// ListOrigins returns the origins of the snapshot's tenant. The sessions of a source are one origin.
func (s *Service) ListOrigins(ctx context.Context, snapshot catalog.Snapshot, filter OriginFilter) (OriginPage, error) {
	var services []string
	if filter.Service != "" {
		services = append(services, filter.Service)
	}
	filter.Search = strings.ToLower(filter.Search)
	responses, err := callPartitions(ctx, s, originsMethod, snapshot, services, filter)
	if err != nil {
		return OriginPage{}, err
	}
	result := OriginPage{Origins: []Origin{}, Counts: map[string]int{}}
	for _, response := range responses {
		var page OriginPage
		if err := wire.Unmarshal(response, &page); err != nil {
			return OriginPage{}, err
		}
		result.Origins = append(result.Origins, page.Origins...)
		for _, state := range OriginStates {
			result.Counts[state] += page.Counts[state]
		}
	}
	result.sortAndTrim(filter.Limit)
	for index := range result.Origins {
		origin := &result.Origins[index]
		delay := time.Duration(max(snapshot.Epoch.SealedAt-int64(origin.Watermark), 0))
		origin.DelaySeconds = float64(delay.Milliseconds()) / 1000
	}
	return result, nil
}

func (s *Service) handleOrigins(ctx context.Context, request partitionRequest[OriginFilter]) (OriginPage, error) {
	page, filter := OriginPage{Counts: map[string]int{}}, &request.Parameters
	if filter.BeforeTime != 0 {
		if err := s.spillListing.Acquire(ctx, 1); err != nil {
			return OriginPage{}, err
		}
		defer s.spillListing.Release(1)
	}
	addOrigins := func(service string, signal model.Signal, judgements []judgement) {
		if len(filter.Signals) > 0 && !slices.Contains(filter.Signals, signal) {
			return
		}
		isServiceFound := strings.Contains(strings.ToLower(service), filter.Search)
		for len(judgements) > 0 {
			var j *judgement
			j, judgements = takeInstance(judgements)
			if j.state == stateUnlisted || !filter.matchesInstance(j.instance, isServiceFound) ||
				filter.BeforeTime != 0 && j.newestTime >= filter.BeforeTime {
				continue
			}
			origin := describeOrigin(service, signal, j)
			page.Counts[origin.State]++
			if (len(filter.States) == 0 || slices.Contains(filter.States, origin.State)) &&
				(filter.After == nil || compareOrigins(origin, *filter.After) > 0) {
				page.Origins = append(page.Origins, origin)
			}
			if filter.Limit > 0 && len(page.Origins) > 4*filter.Limit {
				page.sortAndTrim(filter.Limit)
			}
		}
	}
	err := request.visitPartitions(ctx, s, func(view *partitionView, services []string) {
		view.visitServices(services, func(service *serviceView) {
			view.judgeService(service, func(signal model.Signal, judgements []judgement) {
				addOrigins(service.name, signal, judgements)
			})
		})
	})
	page.sortAndTrim(filter.Limit)
	return page, err
}

// takeInstance returns the first instance's judgement that sorts first, and the judgements of the other instances.
func takeInstance(judgements []judgement) (first *judgement, rest []judgement) {
	first = &judgements[0]
	for ; len(judgements) > 0 && judgements[0].instance == first.instance; judgements = judgements[1:] {
		// The session that a restart has ended does not describe the source.
		if next := &judgements[0]; first.state == stateEnding ||
			(next.state < first.state && next.state != stateEnding) {
			first = next
		}
	}
	return first, judgements
}

func (f *OriginFilter) matchesInstance(member *instance, isServiceFound bool) bool {
	return (f.Instance == "" || f.Instance == member.name || f.Instance == member.getHost()) &&
		(isServiceFound || strings.Contains(strings.ToLower(member.name), f.Search))
}

func describeOrigin(service string, signal model.Signal, j *judgement) Origin {
	origin := Origin{
		Service:       service,
		Instance:      j.instance.name,
		Host:          j.instance.name[:j.instance.hostLength],
		Signal:        signal,
		State:         OriginStates[j.state],
		Watermark:     model.Time(j.newestTime),
		WatermarkKind: getWatermarkKind(j.isDeclared),
	}
	if j.state != stateRetired {
		origin.CoveredThrough = new(model.Time(j.coveredTime))
	}
	return origin
}

func getWatermarkKind(isDeclared bool) string {
	if isDeclared {
		return "declared"
	}
	return "estimated"
}
