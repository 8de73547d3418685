package investigate

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// hintKey identifies the calleeHint of a service. The one without a service marks those of a whole tenant as present.
type hintKey struct{ tenant, service string }

// calleeHint is the result of listCalleeNames in an earlier investigation. It saves round trips and affects no result.
type calleeHint struct {
	names     []string
	createdAt time.Time
}

// listCalleeNames returns the service names for which the peers of service can stand.
func listCalleeNames(service *detect.Findings) (names []string) {
	for _, peer := range service.Peers {
		semconv.MatchService(peer.Name, peer.Kind, func(name string) bool {
			if name != "" {
				names = append(names, name)
			}
			return false
		})
	}
	return slices.Compact(names)
}

func (r reader) storeHint(service string, names []string) {
	const headerBytes = 32
	sizeBytes := len(service) + len(strings.Join(names, "")) + headerBytes*len(names)
	r.calleeHints.Put(hintKey{r.snapshot.Tenant, service}, calleeHint{names, time.Now()}, int64(sizeBytes))
}

// storeFleetHints stores the hints of all services of the tenant, unless they are recent.
func (r reader) storeFleetHints(services []*detect.Findings) {
	const refreshInterval = 5 * time.Minute
	marker, _ := r.calleeHints.Get(hintKey{tenant: r.snapshot.Tenant})
	if time.Since(marker.createdAt) < refreshInterval {
		return
	}
	r.storeHint("", nil)
	for _, service := range services {
		if len(service.Peers) > 0 {
			r.storeHint(service.Service, listCalleeNames(service))
		}
	}
}

// readHealth adds to knownFindings the health of those of names that it lacks, and of what they probably call, directly
// or not.
func (a *screenStage) readHealth(ctx context.Context, names []string, knownFindings map[string]*detect.Findings) error {
	var services []string
	addNames := func(names []string) {
		for _, name := range names {
			if _, isKnown := knownFindings[name]; !isKnown && a.scope.Services[name] == nil {
				knownFindings[name], services = nil, append(services, name)
			}
		}
	}
	addNames(names)
	for index := 0; index < len(services); index++ { //nolint:intrange // addNames extends services.
		hint, _ := a.calleeHints.Get(hintKey{a.snapshot.Tenant, services[index]})
		if a.isLarge || len(services)+len(hint.names) <= 2*smallScopeSize {
			addNames(hint.names)
		}
	}
	if len(services) == 0 {
		return nil
	}
	findings, err := a.runScreen(ctx, services)
	for _, service := range findings {
		knownFindings[service.Service] = service
	}
	return err
}
