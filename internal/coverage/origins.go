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

const originsMethod = "coverage.origins.v4"

// OriginStates has the states of an Origin in the order of the listing.
var OriginStates = []string{
	stateLagging: "lagging", stateUnaccounted: "unaccounted", stateCurrent: "current", stateEnded: "ended",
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
	CoveredThrough *model.Time // Nil for an ended origin that can add no record.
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
	addOrigins := func(service string, signal model.Signal, statuses []originStatus) {
		if len(filter.Signals) > 0 && !slices.Contains(filter.Signals, signal) {
			return
		}
		isServiceFound := strings.Contains(strings.ToLower(service), filter.Search)
		for len(statuses) > 0 {
			var status *originStatus
			status, statuses = takeInstance(statuses)
			if status.state == stateUnlisted || !filter.matchesInstance(status.instance, isServiceFound) {
				continue
			}
			origin := describeOrigin(service, signal, status)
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
			view.classifyService(service, func(signal model.Signal, statuses []originStatus) {
				addOrigins(service.name, signal, statuses)
			})
		})
	})
	page.sortAndTrim(filter.Limit)
	return page, err
}

// takeInstance returns the first instance's originStatus that sorts first, and the statuses of the other instances.
func takeInstance(statuses []originStatus) (first *originStatus, rest []originStatus) {
	first = &statuses[0]
	for ; len(statuses) > 0 && statuses[0].instance == first.instance; statuses = statuses[1:] {
		if next := &statuses[0]; next.state < first.state {
			first = next
		}
	}
	return first, statuses
}

func (f *OriginFilter) matchesInstance(member *instance, isServiceFound bool) bool {
	return (f.Instance == "" || f.Instance == member.name || f.Instance == member.getHost()) &&
		(isServiceFound || strings.Contains(strings.ToLower(member.name), f.Search))
}

func describeOrigin(service string, signal model.Signal, status *originStatus) Origin {
	origin := Origin{
		Service:       service,
		Instance:      status.instance.name,
		Host:          status.instance.name[:status.instance.hostLength],
		Signal:        signal,
		State:         OriginStates[status.state],
		Watermark:     model.Time(status.newestTime),
		WatermarkKind: getWatermarkKind(status.isDeclared),
	}
	if status.endTime != 0 { // Only the windows before its end count it as unaccounted.
		origin.State = OriginStates[stateEnded]
	}
	if !status.isFinal() {
		origin.CoveredThrough = new(model.Time(status.coveredTime))
	}
	return origin
}

func getWatermarkKind(isDeclared bool) string {
	if isDeclared {
		return "declared"
	}
	return "estimated"
}
