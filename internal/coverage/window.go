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
	checkMethod = "coverage.check.v2"
	// maxTimelySignals bounds, in each partition, the results without a lagging or silent origin of a request for all
	// services.
	maxTimelySignals = 32
)

type checkParameters struct {
	Window     model.TimeRange `cbor:"1,keyasint"`
	IsDetailed bool            `cbor:"2,keyasint,omitempty"`
}

// GetWindowCoverage returns the coverage of window for each signal that each of services has sent, sorted by service
// and signal. Empty services selects every service of the tenant. Of the signals whose origins are all on time, the
// result then has only the incomplete ones that cover least; see Coverage.OmittedCount.
func (s *Service) GetWindowCoverage(
	ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
) ([]Coverage, error) {
	parameters := checkParameters{window, len(services) > 0 && len(services) <= MaxDetailedServices}
	responses, err := callPartitions(ctx, s, checkMethod, snapshot, services, parameters)
	if err != nil {
		return nil, err
	}
	return decodeCoverages(responses, window.End)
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
			Lagging:     coverage.Lagging[:0], Silent: coverage.Silent[:0], NotYetDue: coverage.NotYetDue[:0],
		}
		coverage.checkWindow(request.Epoch.Clock.Reported, window, summary)
		buffer = coverage.appendEncoded(buffer[:0], window.End)
		response = wire.AppendBytes(wire.AppendBytes(response, summary.service), buffer)
	}
	err := request.visitPartitions(ctx, s, func(view *partitionView, services []string) {
		if len(services) == 0 {
			view.getSignalIndex().visitIncomplete(window, appendCoverage)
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

// visitIncomplete calls visit for each overdue signal, and for up to maxTimelySignals others that do not cover window.
func (x *signalIndex) visitIncomplete(window model.TimeRange, visit func(summary *signalSummary, omittedCount int)) {
	for _, summary := range x.overdue {
		visit(summary, 0)
	}
	count := sort.Search(len(x.timely), func(index int) bool { return x.timely[index].coveredTime >= window.End })
	omittedCount := max(count-maxTimelySignals, 0)
	for _, summary := range slices.Backward(x.timely[:count-omittedCount]) {
		visit(summary, omittedCount)
		omittedCount = 0
	}
}

// checkWindow sets the coverage of window to the minimum over the origins.
func (c *Coverage) checkWindow(now clock, window model.TimeRange, summary *signalSummary) {
	c.CoveredThrough, c.DeliveredThrough = min(window.End, summary.coveredTime), min(window.End, summary.deliveredTime)
	c.CoveredWithoutSilent, c.DeliveredWithoutSilent = c.CoveredThrough, c.DeliveredThrough
	for index := range summary.origins {
		j := &summary.origins[index]
		if j.coveredTime >= window.End {
			continue
		}
		c.CoveredThrough = min(c.CoveredThrough, j.coveredTime)
		isBehind, state := j.newestTime < window.End, j.state
		if state == stateSilent && j.isHostActive {
			state = stateLagging
		}
		if state == stateSilent && isBehind {
			c.Silent, c.SilentCount = insertOrigin(c.Silent, j), c.SilentCount+1
			c.LastSilentTime = max(c.LastSilentTime, j.newestTime)
			c.HasSilentDeclaration = c.HasSilentDeclaration || j.isDeclared
			c.DeliveredThrough = min(c.DeliveredThrough, j.getDeliveredTime())
			continue
		}
		c.CoveredWithoutSilent = min(c.CoveredWithoutSilent, j.coveredTime)
		c.DeliveredWithoutSilent = min(c.DeliveredWithoutSilent, j.getDeliveredTime())
		if state == stateLagging && isBehind {
			c.Lagging, c.LaggingCount = insertOrigin(c.Lagging, j), c.LaggingCount+1
		} else if isBehind {
			c.NotYetDue = insertOrigin(c.NotYetDue, j)
		}
	}
	c.DeliveredThrough = min(c.DeliveredThrough, c.DeliveredWithoutSilent)
	switch {
	case c.CoveredThrough >= window.End:
		c.Status = StatusCovered
	case c.LaggingCount > 0 || now.IsStalled:
		c.Status = StatusLagging
	case c.SilentCount > 0:
		c.Status = StatusSilent
	default:
		c.Status = StatusNotYetDue
	}
}

// insertOrigin keeps the MaxListedOrigins origins with the lowest watermarks, in order.
func insertOrigin(origins []SourceProgress, j *judgement) []SourceProgress {
	if len(origins) == MaxListedOrigins && j.newestTime > origins[MaxListedOrigins-1].Watermark {
		return origins
	}
	origin := SourceProgress{j.instance.name, j.instance.name[:j.instance.hostLength], j.newestTime}
	index, _ := slices.BinarySearchFunc(origins, origin, func(a, b SourceProgress) int {
		return cmp.Or(cmp.Compare(a.Watermark, b.Watermark), strings.Compare(a.Source, b.Source))
	})
	origins = slices.Insert(origins, index, origin)
	return origins[:min(len(origins), MaxListedOrigins)]
}
