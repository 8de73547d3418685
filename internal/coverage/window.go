package coverage

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const checkMethod = "coverage.check"

type checkParameters struct {
	Window     model.TimeRange `cbor:"1,keyasint"`
	IsDetailed bool            `cbor:"2,keyasint,omitempty"`
}

// GetWindowCoverage returns the coverage of window for each signal that each of services has sent, sorted by service
// and signal. Empty services selects every service of the tenant.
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

// handleCheck returns a sequence of a service, its number of signals, and their encoded coverages as one byte string.
func (s *Service) handleCheck(ctx context.Context, _ model.Peer, encoded []byte) ([]byte, error) {
	var request partitionRequest[checkParameters]
	if err := wire.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	var response, coverages []byte
	var coverage Coverage
	var signalCount byte
	finishService := func() {
		response = wire.AppendBytes(append(wire.AppendBytes(response, coverage.Service), signalCount), coverages)
		coverages, signalCount = coverages[:0], 0
	}
	err := request.visitServices(ctx, s, func(service string, signal model.Signal, judgements []judgement) {
		if service != coverage.Service {
			finishService()
		}
		coverage = Coverage{
			Service: service, Signal: signal,
			Lagging: coverage.Lagging[:0], Silent: coverage.Silent[:0], Ended: coverage.Ended[:0],
			NotYetDue: coverage.NotYetDue[:0],
		}
		coverage.check(request.Epoch.Clock, request.Parameters, judgements)
		coverages, signalCount = coverage.appendEncoded(coverages, request.Parameters.Window.End), signalCount+1
	})
	finishService()
	return response, err
}

func (c *Coverage) setTimes(end int64) {
	c.CoveredThrough, c.CoveredWithoutSilent, c.DeliveredThrough, c.DeliveredWithoutSilent = end, end, end, end
}

// check sets the coverage of window to the minimum over the origins.
func (c *Coverage) check(now clock, parameters checkParameters, judgements []judgement) {
	window := parameters.Window
	c.setTimes(min(window.End, now.Time))
	for index := range judgements {
		j := &judgements[index]
		if j.state == stateRetired && window.Contains(j.newestTime) {
			c.Ended, c.EndedCount = insertOrigin(c.Ended, j), c.EndedCount+1
		}
		if j.coveredTime >= window.End || j.expiryTime <= window.Start {
			continue
		}
		c.CoveredThrough = min(c.CoveredThrough, j.coveredTime)
		isBehind := j.newestTime < window.End
		if j.state == stateSilent && isBehind {
			c.Silent, c.SilentCount = insertOrigin(c.Silent, j), c.SilentCount+1
		} else {
			c.CoveredWithoutSilent = min(c.CoveredWithoutSilent, j.coveredTime)
		}
		if j.state == stateLagging && isBehind {
			c.Lagging, c.LaggingCount = insertOrigin(c.Lagging, j), c.LaggingCount+1
		} else if parameters.IsDetailed && isBehind && j.state != stateSilent {
			c.NotYetDue = insertOrigin(c.NotYetDue, j)
		}
		if deliveredTime := max(j.newestTime, j.coveredTime); j.state == stateSilent {
			c.DeliveredThrough = min(c.DeliveredThrough, deliveredTime)
		} else if j.isRegular || j.state == stateLagging {
			c.DeliveredWithoutSilent = min(c.DeliveredWithoutSilent, deliveredTime)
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
	origin := SourceProgress{
		Source:    j.instance.name,
		Host:      j.instance.name[:j.instance.hostLength],
		Watermark: j.newestTime,
	}
	index, _ := slices.BinarySearchFunc(origins, origin, func(a, b SourceProgress) int {
		return cmp.Or(cmp.Compare(a.Watermark, b.Watermark), strings.Compare(a.Source, b.Source))
	})
	origins = slices.Insert(origins, index, origin)
	return origins[:min(len(origins), MaxListedOrigins)]
}
