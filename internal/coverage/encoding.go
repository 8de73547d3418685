package coverage

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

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

// responseReader reads a result of handleCheck. Its strings share one allocation.
type responseReader struct {
	wire.Reader
	text string // Ends with the unread input.
}

func (r *responseReader) readNested() responseReader {
	encoded := r.ReadBytes()
	end := len(r.text) - len(r.Remaining())
	return responseReader{wire.NewReader(encoded), r.text[end-len(encoded) : end]}
}

func (r *responseReader) readSubstring() string { return r.readNested().text }

func (c *Coverage) read(reader *responseReader, baseTime int64) {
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

func readOrigins(reader *responseReader, totalCount int, baseTime int64) []SourceProgress {
	if totalCount <= 0 {
		return nil
	}
	origins := make([]SourceProgress, min(totalCount, MaxListedOrigins))
	for index := range origins {
		name := reader.readSubstring()
		host := name[:min(reader.ReadUvarint(), uint64(len(name)))]
		origins[index] = SourceProgress{Source: name, Host: host, Watermark: baseTime - int64(reader.ReadUvarint())}
	}
	return origins
}

// decodeCoverages merges results of handleCheck.
func decodeCoverages(responses [][]byte, baseTime int64) ([]Coverage, error) {
	type encodedService struct {
		name      string
		coverages responseReader
	}
	var services []encodedService
	var coverageCount uint64
	for _, response := range responses {
		reader := responseReader{wire.NewReader(response), string(response)}
		for len(reader.Remaining()) > 0 {
			name := reader.readSubstring()
			coverageCount += min(reader.ReadUvarint(), model.SignalCount)
			services = append(services, encodedService{name, reader.readNested()})
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(services, func(a, b encodedService) int { return strings.Compare(a.name, b.name) })
	result := make([]Coverage, 0, coverageCount)
	for _, service := range services {
		reader := service.coverages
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
