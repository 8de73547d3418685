package explain

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// effect is a symptom, or the share of a traced one that has one origin.
type effect struct {
	localize.Link
	callPath *localize.CallPath // Nil if no trace was followed.
	// isSampled is false if callPath is that of a similar symptom.
	isSampled bool
	// owners are the locations that produce the effect directly. A degraded call has both of its ends.
	owners []string
	// causes are the effects that can produce this one, and consequences the reverse.
	causes, consequences []*effect
	isExplained          bool
	// hasShorterRival means that another service has had a much shorter own delay since the same time.
	hasShorterRival bool
}

// listEffects returns the effects of all symptoms of scope, linked by relations.
func listEffects(scope *localize.Scope, callPaths []*localize.CallPath) (effects []*effect) {
	isTraced := map[*detect.Symptom]bool{}
	for _, callPath := range callPaths {
		isTraced[callPath.Symptom] = true
		effects = append(effects, &effect{
			Link: localize.Link{Symptom: callPath.Symptom, Share: callPath.Share}, callPath: callPath, isSampled: true,
			owners: callPath.ListEnds(),
		})
	}
	for _, symptom := range scope.ListSymptoms() {
		if isTraced[symptom] {
			continue
		}
		added := &effect{Link: localize.Link{Symptom: symptom, Share: 1}}
		if added.callPath = scope.FindSimilarCallPath(symptom, callPaths); added.callPath != nil {
			added.Share, added.owners = added.callPath.Share, added.callPath.ListEnds()
		} else if owner := scope.FindUntracedOrigin(symptom); owner != "" && (!symptom.IsProvisional || isAbsence(symptom)) {
			added.owners = []string{owner}
		} else if symptom.IsProvisional {
			continue
		}
		effects = append(effects, added)
	}
	index := effectIndex{Scope: scope, byService: map[string][]*effect{}}
	for _, added := range effects {
		index.byService[added.Service] = append(index.byService[added.Service], added)
		if len(added.owners) == 1 && scope.Services[added.owners[0]] == nil {
			index.ofDependencies = append(index.ofDependencies, added)
		}
		if added.isSampled && !added.IsProvisional && isLocalDelay(scope, added.callPath) {
			index.ofLocalDelays = append(index.ofLocalDelays, added)
		} else if added.isSampled && !added.IsProvisional && isOwnFault(added.callPath) && added.callPath.Kind == detect.Latency {
			index.ofOwnDelays = append(index.ofOwnDelays, added)
		}
	}
	for _, e := range index.ofOwnDelays {
		e.hasShorterRival = slices.ContainsFunc(index.ofOwnDelays, func(other *effect) bool {
			return 2*other.callPath.MedianOwnNanos < e.callPath.MedianOwnNanos && other.owners[0] != e.owners[0] &&
				startTogether(scope, other.Symptom, e.Symptom)
		})
	}
	for _, consequence := range effects {
		for _, listCauses := range relations {
			for _, cause := range listCauses(&index, consequence) {
				consequence.causes = append(consequence.causes, cause)
				// What can follow from a slow call stays unexplained until its attributes are compared.
				if origin := consequence.callPath; origin == nil || !origin.IsDeadline && !isOwnFault(origin) {
					cause.consequences = append(cause.consequences, consequence)
				}
			}
		}
	}
	return effects
}

type effectIndex struct {
	*localize.Scope
	byService      map[string][]*effect
	ofDependencies []*effect
	ofLocalDelays  []*effect
	ofOwnDelays    []*effect
}

// selectEffects returns the effects of services that coincide with consequence, and that isCause accepts.
func (x *effectIndex) selectEffects(
	consequence *effect,
	services []string,
	isCause func(*effect) bool,
) (causes []*effect) {
	for _, service := range services {
		for _, cause := range x.byService[service] {
			if cause.Symptom != consequence.Symptom && !cause.IsProvisional &&
				localize.Coincide(cause.Symptom, consequence.Symptom) && isCause(cause) {
				causes = append(causes, cause)
			}
		}
	}
	return causes
}

// relations each return the effects that can produce one effect. They decide nothing.
var relations = [...]func(*effectIndex, *effect) []*effect{
	(*effectIndex).listCalleeEffects, (*effectIndex).listOwnCalls, (*effectIndex).listUpstreamFaults,
	(*effectIndex).listSkippedSteps, (*effectIndex).listRelayedRejections,
	(*effectIndex).listDelaysBeforeDeadline, (*effectIndex).listExportedDependencies, (*effectIndex).listUnrecordedWaits,
	(*effectIndex).listSharedDependencies, (*effectIndex).listHiddenCallees,
}

// listCalleeEffects relates a symptom that no trace explains to those of the services that are called.
// So it does for failed calls whose target no span names.
func (x *effectIndex) listCalleeEffects(e *effect) []*effect {
	if origin := e.callPath; origin != nil && origin.Type == localize.OriginDependency && origin.Peer == "" && origin.Kind == detect.Failures {
		return x.selectEffects(e, x.Graph.ListCallees(origin.Service), func(cause *effect) bool { return cause.Kind == detect.Failures })
	} else if origin != nil || isAbsence(e.Symptom) {
		return nil
	}
	callees := x.Graph.ListCallees(e.Service)
	if e.Peer != "" {
		callees = []string{x.ResolvePeerName(e.Service, e.Peer)}
	}
	return x.selectEffects(e, callees, func(cause *effect) bool { return canProduce(cause.Symptom, e.Symptom) })
}

// listOwnCalls relates a symptom that no trace explains to the spans and the calls of its own service.
func (x *effectIndex) listOwnCalls(e *effect) []*effect {
	if e.callPath != nil || isAbsence(e.Symptom) {
		return nil
	}
	return x.selectEffects(e, []string{e.Service}, func(cause *effect) bool {
		isMoreSpecific := cause.Signal == model.Traces && (e.Signal != model.Traces || e.Kind == detect.Lag) ||
			cause.IsOutbound && !e.IsOutbound
		return isMoreSpecific && (e.Peer == "" || e.Peer == cause.Peer) && canProduce(cause.Symptom, e.Symptom)
	})
}

// listUpstreamFaults relates lost requests or log statements to whatever stops the requests of the callers.
func (x *effectIndex) listUpstreamFaults(e *effect) []*effect {
	if !isAbsence(e.Symptom) {
		return nil
	}
	return x.selectEffects(e, x.Graph.ListUpstream(e.Service), func(cause *effect) bool {
		return canProduce(cause.Symptom, e.Symptom)
	})
}

// listSkippedSteps relates the error logs of a service to a callee that returns early without an error.
func (x *effectIndex) listSkippedSteps(e *effect) []*effect {
	if e.Kind != detect.ErrorLogs {
		return nil
	}
	return x.selectEffects(e, x.Graph.ListDownstream(e.Service)[1:], func(cause *effect) bool {
		return cause.Kind == detect.MissingLogs
	})
}

// listDelaysBeforeDeadline relates requests that failed after a slow call to the latency of their service.
func (x *effectIndex) listDelaysBeforeDeadline(e *effect) []*effect {
	if e.callPath == nil || !e.callPath.IsDeadline {
		return nil
	}
	return x.selectEffects(e, e.owners, func(cause *effect) bool { return cause.Kind == detect.Latency })
}

// listUnrecordedWaits relates the own time of a service to services that it can call without a span.
func (x *effectIndex) listUnrecordedWaits(e *effect) (causes []*effect) {
	for _, cause := range x.ofLocalDelays {
		if e.callPath != nil && canAwait(x.Scope, e.callPath, cause.callPath) {
			causes = append(causes, cause)
		}
	}
	return causes
}

// isOwnFault reports whether the requests of origin are slow or fail outside their recorded calls.
func isOwnFault(origin *localize.CallPath) bool {
	return origin.Type == localize.OriginOwn && origin.Kind != detect.Rejections
}

// isLocalDelay reports whether origin is a delay that is itself no wait for another service: one between a call and
// its handler, or one of a service that has run out of a resource.
func isLocalDelay(scope *localize.Scope, origin *localize.CallPath) bool {
	if origin.Type != localize.OriginOwn || origin.Kind != detect.Latency {
		return origin.Type == localize.OriginCall && origin.Kind == detect.Latency
	}
	saturation := findSaturation(scope, origin.Service, origin.Symptom)
	return saturation != nil && localize.IsLocal(saturation)
}

// canAwait reports whether the own time of waiter can be a call without a span to the service of origin. Both then
// start together, and the waiter takes as long or times out after a good part of that.
func canAwait(scope *localize.Scope, waiter, origin *localize.CallPath) bool {
	return isOwnFault(waiter) && 4*waiter.MedianOwnNanos >= origin.MedianOwnNanos &&
		startTogether(scope, waiter.Symptom, origin.Symptom) && isLocalDelay(scope, origin) && !isLocalDelay(scope, waiter) &&
		!slices.Contains(scope.Graph.ListDownstream(origin.ListEnds()[0]), waiter.Service)
}

// listRelayedRejections relates requests that are rejected after their calls to a callee whose metrics count
// rejections. A callee can state those in a response whose status is a success.
func (x *effectIndex) listRelayedRejections(e *effect) []*effect {
	origin := e.callPath
	if origin == nil || origin.Type != localize.OriginOwn || origin.Kind != detect.Rejections ||
		2*origin.Example.OwnNanos >= origin.Example.Duration {
		return nil
	}
	return x.selectEffects(e, x.Graph.ListDownstream(origin.Service)[1:], func(cause *effect) bool {
		return cause.Kind == detect.Rejections && cause.callPath == nil && x.HaveSameOnset(cause.Symptom, e.Symptom)
	})
}

// listExportedDependencies relates the metrics of an exporter to the calls to the product that it monitors.
func (x *effectIndex) listExportedDependencies(e *effect) (causes []*effect) {
	for _, cause := range x.ofDependencies {
		if x.SumRates(model.Traces, e.Service) == 0 && localize.Coincide(cause.Symptom, e.Symptom) &&
			semconv.IsSameProduct(e.Service, cause.owners[0]) {
			causes = append(causes, cause)
		}
	}
	return causes
}

// canProduce reports whether a symptom like cause can lead to one like consequence, if calls connect their services.
func canProduce(cause, consequence *detect.Symptom) bool {
	if localize.IsLocal(consequence) || cause.IsWarning && !consequence.IsWarning {
		return false
	}
	if cause.Kind == detect.Latency && 2*cause.Severity < consequence.Severity {
		return false // A slight delay has no severe consequence.
	}
	switch consequence.Kind {
	case detect.Throughput:
		return true
	case detect.MissingLogs:
		return cause.Kind == detect.Failures || cause.Kind == detect.Rejections
	case detect.Saturation:
		return cause.Kind == detect.Latency
	case detect.Latency:
		return slices.Contains([]detect.Kind{detect.Latency, detect.Saturation, detect.Unavailable}, cause.Kind)
	case detect.Rejections:
		return !isAbsence(cause) && cause.Kind != detect.Lag && cause.Kind != detect.Latency &&
			cause.Kind != detect.ErrorLogs
	default:
		return !isAbsence(cause) && cause.Kind != detect.Lag &&
			(cause.Kind != detect.ErrorLogs || consequence.Signal != model.Traces)
	}
}

func isAbsence(symptom *detect.Symptom) bool {
	return symptom.Kind == detect.Throughput || symptom.Kind == detect.MissingLogs
}
