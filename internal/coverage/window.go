package coverage

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	checkMethod = "coverage.check.v5"
	// maxTimelySignals bounds, in each partition, the results without a lagging or unaccounted origin of a request for all
	// services.
	maxTimelySignals = 32
)

type checkParameters struct {
	Window     model.TimeRange `cbor:"1,keyasint"`
	IsDetailed bool            `cbor:"2,keyasint,omitempty"`
	Loss       windowLoss      `cbor:"3,keyasint"`
	// SelectsStalledTraces restricts a request for all services as ListStalledTraces describes.
	SelectsStalledTraces bool      `cbor:"4,keyasint,omitempty"`
	Origins              originSet `cbor:"5,keyasint,omitempty"`
}

// GetWindowCoverage returns the coverage of window for each signal that each of services has sent, sorted by service
// and signal. Empty services selects every service of the tenant. Of the signals whose origins are all on time, the
// result then has only the incomplete ones that cover least; see Coverage.OmittedCount.
func (s *Service) GetWindowCoverage(
	ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
) ([]Coverage, error) {
	return s.checkServices(ctx, snapshot, services, checkParameters{Window: window})
}

// GetOwnCoverage is GetWindowCoverage without the wait for streams that have carried only other services, of which a large
// fleet always has a late one. Coverage.PendingFrom tells from when they can add records.
func (s *Service) GetOwnCoverage(
	ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
) ([]Coverage, error) {
	return s.checkServices(ctx, snapshot, services, checkParameters{Window: window, Origins: ownOrigins})
}

// ListStalledTraces is GetOwnCoverage for all services, but returns only the traces that have a lagging origin, or an
// unaccounted one and no current one. While a shard is cut off, every signal can lag, and none is omitted.
func (s *Service) ListStalledTraces(ctx context.Context, snapshot catalog.Snapshot, window model.TimeRange) ([]Coverage, error) {
	return s.checkServices(ctx, snapshot, nil, checkParameters{
		Window: window, Origins: ownOrigins, SelectsStalledTraces: !newClock(snapshot).Reported.IsStalled,
	})
}

func (s *Service) checkServices(
	ctx context.Context, snapshot catalog.Snapshot, services []string, parameters checkParameters,
) ([]Coverage, error) {
	parameters.IsDetailed = len(services) > 0 && len(services) <= MaxDetailedServices
	parameters.Loss = s.findLoss(snapshot, parameters.Window)
	responses, err := callPartitions(ctx, s, checkMethod, snapshot, services, parameters)
	if err != nil {
		return nil, err
	}
	return decodeCoverages(responses, parameters.Window.End)
}

// handleCheck returns a sequence of a service and an encoded Coverage, both as byte strings.
func (s *Service) handleCheck(ctx context.Context, _ model.Peer, data []byte) ([]byte, error) {
	var request partitionRequest[checkParameters]
	if err := wire.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	var response, buffer []byte
	var coverage Coverage
	window := request.Parameters.Window
	appendCoverage := func(summary *signalSummary, omittedCount int) {
		coverage = Coverage{
			Signal: summary.signal, TimelyCount: summary.timelyCount, OmittedCount: omittedCount,
			Assumptions: summary.assumptions,
			Lagging:     coverage.Lagging[:0], Unaccounted: coverage.Unaccounted[:0], NotYetDue: coverage.NotYetDue[:0],
			Stops: coverage.Stops[:0],
		}
		coverage.checkWindow(request.Epoch.Clock.Reported, window, summary, request.Parameters.Origins)
		coverage.applyLoss(request.Parameters.Loss, window, summary.clockLead)
		buffer = coverage.appendEncoded(buffer[:0], window.End)
		response = wire.AppendBytes(wire.AppendBytes(response, summary.service), buffer)
	}
	err := request.visitPartitions(ctx, s, func(view *partitionView, services []string) {
		if len(services) == 0 {
			view.getSignalIndex(request.Parameters.Origins).visitIncomplete(request.Parameters, appendCoverage)
			return
		}
		view.visitServices(services, func(service *serviceView) {
			summaries := view.summarizeService(service, request.Parameters.IsDetailed)
			for index := range summaries {
				appendCoverage(&summaries[index], 0)
			}
		})
	})
	return response, err
}

// visitIncomplete calls visit for each overdue signal, and for up to maxTimelySignals others that do not cover window. If
// any of the others is estimated, it visits one that is.
func (x *signalIndex) visitIncomplete(parameters checkParameters, visit func(summary *signalSummary, omittedCount int)) {
	if parameters.SelectsStalledTraces {
		for _, summary := range x.stalledTraces {
			visit(summary, 0)
		}
		return
	}
	window, hasLoss := parameters.Window, parameters.Loss.StartTime != 0
	for _, summary := range x.overdue {
		visit(summary, 0)
	}
	count := sort.Search(len(x.timely), func(index int) bool {
		return !hasLoss && x.timely[index].getCoveredTime(parameters.Origins) >= window.End
	})
	omittedCount := max(count-maxTimelySignals, 0)
	for _, summary := range slices.Backward(x.timely[:count-omittedCount]) {
		visit(summary, omittedCount)
		omittedCount = 0
	}
	isEstimated := func(summary *signalSummary) bool { return summary.isEstimated(window) }
	index := slices.IndexFunc(x.estimated, isEstimated)
	if index >= 0 && !slices.ContainsFunc(x.timely[:min(count, maxTimelySignals)], isEstimated) {
		visit(x.estimated[index], 0)
	} else if parameters.Loss.IsPossible && count == 0 && len(x.timely) > 0 {
		visit(x.timely[0], 0)
	}
}

func (s *signalSummary) isEstimated(window model.TimeRange) bool {
	return s.estimatedTimes.Overlaps(window) || s.assumptions.HasForgottenOrigins || slices.ContainsFunc(s.pending.estimatedRanges, window.Overlaps)
}

// checkWindow sets the coverage of window to the minimum over the origins.
func (c *Coverage) checkWindow(now clock, window model.TimeRange, summary *signalSummary, origins originSet) {
	c.CoveredThrough = min(window.End, summary.getCoveredTime(origins))
	c.DeliveredThrough = min(window.End, summary.deliveredTime)
	c.CoveredWithoutStops, c.DeliveredWithoutStops = c.CoveredThrough, c.DeliveredThrough
	c.CoveredByOwnOrigins = min(window.End, summary.coveredTime)
	for index := range summary.origins {
		status := &summary.origins[index]
		isBehind := status.newestTime < window.End
		isUnaccounted := status.state == stateUnaccounted && isBehind
		if status.coveredTime >= window.End || status.endTime != 0 && status.endTime <= window.Start {
			continue
		}
		if isUnaccounted && summary.isServiceDelivering && status.stopTime+int64(StopHorizon) < window.Start {
			c.OldUnaccountedCount++
			continue
		}
		c.CoveredThrough = min(c.CoveredThrough, status.coveredTime)
		c.DeliveredThrough = min(c.DeliveredThrough, status.getDeliveredTime())
		isRecent := now.getAge(status.stopTime) < LatenessBound
		if !isUnaccounted || isRecent {
			c.CoveredWithoutStops = min(c.CoveredWithoutStops, status.coveredTime)
			c.CoveredByOwnOrigins = min(c.CoveredByOwnOrigins, status.coveredTime)
			c.DeliveredWithoutStops = min(c.DeliveredWithoutStops, status.getDeliveredTime())
		}
		switch {
		case isUnaccounted:
			c.Unaccounted, c.UnaccountedCount = insertOrigin(c.Unaccounted, status), c.UnaccountedCount+1
			c.LastStopTime = status.stopTime
		case status.state == stateLagging && isBehind:
			c.Lagging, c.LaggingCount = insertOrigin(c.Lagging, status), c.LaggingCount+1
		case isBehind:
			c.NotYetDue = insertOrigin(c.NotYetDue, status)
		}
		if isUnaccounted && status.isMeasured {
			c.addStop(status, isRecent)
			c.MeasurableThrough = summary.measurableTime
		}
	}
	c.addPendingSources(now, window, summary.pending, origins)
	c.IsEstimated = summary.isEstimated(window) || c.UnaccountedCount+c.OldUnaccountedCount > 0
	switch {
	case c.CoveredThrough >= window.End:
		c.Status = StatusCovered
	case c.LaggingCount > 0 || now.IsStalled:
		c.Status = StatusLagging
	case c.UnaccountedCount > 0:
		c.Status = StatusUnaccounted
	default:
		c.Status = StatusNotYetDue
	}
}

// insertOrigin keeps the MaxListedOrigins origins with the lowest watermarks, in order.
func insertOrigin(origins []SourceProgress, status *originStatus) []SourceProgress {
	if len(origins) == MaxListedOrigins && status.newestTime > origins[MaxListedOrigins-1].Watermark {
		return origins
	}
	origin := SourceProgress{status.instance.name, status.instance.name[:status.instance.hostLength], status.newestTime}
	if len(origins) == 0 || origin.Watermark > origins[len(origins)-1].Watermark {
		return append(origins, origin)
	}
	index, _ := slices.BinarySearchFunc(origins, origin, func(a, b SourceProgress) int {
		return cmp.Or(cmp.Compare(a.Watermark, b.Watermark), strings.Compare(a.Source, b.Source))
	})
	origins = slices.Insert(origins, index, origin)
	return origins[:min(len(origins), MaxListedOrigins)]
}
