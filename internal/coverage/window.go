package coverage

import (
	"cmp"
	"context"
	"encoding/binary"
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
	origin := SourceProgress{Source: j.instance.name, Host: j.instance.name[:j.instance.hostLength], Watermark: j.newestTime}
	index, _ := slices.BinarySearchFunc(origins, origin, func(a, b SourceProgress) int {
		return cmp.Or(cmp.Compare(a.Watermark, b.Watermark), strings.Compare(a.Source, b.Source))
	})
	origins = slices.Insert(origins, index, origin)
	return origins[:min(len(origins), MaxListedOrigins)]
}

// appendEncoded appends all fields but Service. Times are relative to baseTime.
func (c *Coverage) appendEncoded(buffer []byte, baseTime int64) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(c.Signal), byte(c.Status)), uint64(c.EndedCount))
	if c.Status == StatusCovered && c.EndedCount == 0 {
		return buffer
	}
	buffer = wire.AppendUvarints(buffer, uint64(baseTime-c.CoveredThrough),
		uint64(c.CoveredWithoutSilent-c.CoveredThrough), uint64(c.DeliveredThrough-c.CoveredThrough),
		uint64(c.DeliveredWithoutSilent-c.DeliveredThrough),
		uint64(c.LaggingCount), uint64(c.SilentCount), uint64(len(c.NotYetDue)))
	for _, origins := range [...][]SourceProgress{c.Lagging, c.Silent, c.Ended, c.NotYetDue} {
		for _, origin := range origins {
			buffer = binary.AppendUvarint(wire.AppendBytes(buffer, origin.Source), uint64(len(origin.Host)))
			buffer = binary.AppendUvarint(buffer, uint64(baseTime-origin.Watermark))
		}
	}
	return buffer
}

func (c *Coverage) read(reader *wire.Reader, baseTime int64) {
	c.Signal, c.Status = model.Signal(reader.ReadUvarint()), Status(reader.ReadUvarint())
	c.Complete, c.EndedCount = c.Status == StatusCovered, int(reader.ReadUvarint())
	if c.Complete && c.EndedCount == 0 {
		c.setTimes(baseTime)
		return
	}
	c.CoveredThrough = baseTime - int64(reader.ReadUvarint())
	c.CoveredWithoutSilent = c.CoveredThrough + int64(reader.ReadUvarint())
	c.DeliveredThrough = c.CoveredThrough + int64(reader.ReadUvarint())
	c.DeliveredWithoutSilent = c.DeliveredThrough + int64(reader.ReadUvarint())
	c.LaggingCount, c.SilentCount = int(reader.ReadUvarint()), int(reader.ReadUvarint())
	notYetDueCount := int(reader.ReadUvarint())
	c.Lagging = readOrigins(reader, c.LaggingCount, baseTime)
	c.Silent = readOrigins(reader, c.SilentCount, baseTime)
	c.Ended = readOrigins(reader, c.EndedCount, baseTime)
	c.NotYetDue = readOrigins(reader, notYetDueCount, baseTime)
}

func readOrigins(reader *wire.Reader, totalCount int, baseTime int64) []SourceProgress {
	if totalCount <= 0 {
		return nil
	}
	origins := make([]SourceProgress, min(totalCount, MaxListedOrigins))
	for index := range origins {
		name := reader.ReadString()
		host := name[:min(reader.ReadUvarint(), uint64(len(name)))]
		origins[index] = SourceProgress{Source: name, Host: host, Watermark: baseTime - int64(reader.ReadUvarint())}
	}
	return origins
}

// decodeCoverages merges results of handleCheck.
func decodeCoverages(responses [][]byte, baseTime int64) ([]Coverage, error) {
	type encodedService struct {
		name      string
		coverages []byte
	}
	var services []encodedService
	var coverageCount uint64
	for _, response := range responses {
		reader := wire.NewReader(response)
		for len(reader.Remaining()) > 0 {
			name := reader.ReadString()
			coverageCount += min(reader.ReadUvarint(), model.SignalCount)
			services = append(services, encodedService{name, reader.ReadBytes()})
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(services, func(a, b encodedService) int { return strings.Compare(a.name, b.name) })
	result := make([]Coverage, 0, coverageCount)
	for _, service := range services {
		reader := wire.NewReader(service.coverages)
		for len(reader.Remaining()) > 0 {
			result = append(result, Coverage{Service: service.name})
			result[len(result)-1].read(&reader, baseTime)
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	return result, nil
}
