package explain

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// listSharedDependencies relates a symptom that no trace explains, such as an exhausted pool, to a dependency of its
// service that the traces of any caller show to be degraded. No span need show the broker of a consumer.
func (x *effectIndex) listSharedDependencies(e *effect) (causes []*effect) {
	if isConsumer := x.Services[e.Service].IsConsumer; e.Kind == detect.Lag || isConsumer && isAbsence(e.Symptom) {
		for _, cause := range x.selectEffects(e, slices.Sorted(maps.Keys(x.byService)), isOfBroker) {
			if startTogether(x.Scope, cause.Symptom, e.Symptom) {
				causes = append(causes, cause)
			}
		}
	}
	if e.callPath != nil || isAbsence(e.Symptom) || e.Peer != "" {
		return causes
	}
	for _, dependency := range x.Graph.ListCallees(e.Service) {
		if x.SumRates(model.Traces, dependency) > 0 {
			continue
		}
		causes = append(causes, x.selectEffects(e, x.Graph.ListUpstream(dependency), func(cause *effect) bool {
			origin := cause.callPath
			return origin != nil && origin.Type == localize.OriginDependency && origin.Peer == dependency &&
				(canProduce(cause.Symptom, e.Symptom) || !localize.IsLocal(e.Symptom) && origin.MedianOwnNanos >= int64(time.Second))
		})...)
	}
	return causes
}

// listHiddenCallees relates the degradation of a service without spans to that of what it calls by its metrics or logs,
// and to that of the traced services whose requests come from no known caller.
func (x *effectIndex) listHiddenCallees(e *effect) []*effect {
	if len(e.owners) != 1 || isAbsence(e.Symptom) || !x.CanHideCalls(e.owners[0]) {
		return nil
	}
	owner := e.owners[0]
	callees, upstream := x.Graph.ListCallees(owner), x.Graph.ListUpstream(owner)
	services := slices.DeleteFunc(slices.Sorted(maps.Keys(x.byService)), func(service string) bool {
		isUncalled := x.SumRates(model.Traces, service) > 0 && len(x.Graph.ListCallers(service)) == 0 &&
			!slices.Contains(upstream, service)
		return !isUncalled && service != owner && !slices.Contains(callees, service)
	})
	return x.selectEffects(e, services, func(cause *effect) bool {
		canTimeOut := cause.Kind == detect.Latency && (e.Kind == detect.Failures || e.Kind == detect.ErrorLogs) &&
			startTogether(x.Scope, cause.Symptom, e.Symptom)
		return (canTimeOut || canProduce(cause.Symptom, e.Symptom)) && !slices.Contains(cause.owners, owner) &&
			(cause.Service == owner || slices.Contains(callees, cause.Service) || cause.HasOnset == e.HasOnset)
	})
}

func isOfBroker(e *effect) bool {
	return e.callPath != nil && e.callPath.Type == localize.OriginDependency &&
		e.callPath.Example.Peer.Kind == semconv.PeerMessaging
}
