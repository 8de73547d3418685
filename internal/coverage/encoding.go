package coverage

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// appendEncoded appends all fields but Service. Times are relative to baseTime.
func (c *Coverage) appendEncoded(buffer []byte, baseTime int64) []byte {
	var flags byte
	for index, isSet := range c.listFlags() {
		flags |= wire.EncodeFlags(*isSet) << index
	}
	buffer = wire.AppendUvarints(append(buffer, byte(c.Signal), byte(c.Status), flags), uint64(c.OldUnaccountedCount))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, c.LateSource), c.SilentSource)
	buffer = binary.AppendUvarint(wire.AppendBytes(buffer, c.LateStream.Source), uint64(c.LateStream.Watermark))
	buffer = binary.AppendUvarint(buffer, uint64(c.PendingFrom))
	if c.Status == StatusCovered {
		return buffer
	}
	buffer = wire.AppendUvarints(buffer, uint64(baseTime-c.CoveredThrough),
		uint64(c.CoveredWithoutStops-c.CoveredThrough), uint64(c.DeliveredThrough-c.CoveredThrough),
		uint64(c.DeliveredWithoutStops-c.DeliveredThrough), uint64(c.CoveredByOwnOrigins-c.CoveredWithoutStops),
		uint64(c.LaggingCount), uint64(c.UnaccountedCount), uint64(len(c.NotYetDue)),
		uint64(c.TimelyCount), uint64(c.OmittedCount), uint64(c.MeasurableThrough), uint64(c.LastStopTime))
	for _, origins := range [...][]SourceProgress{c.Lagging, c.Unaccounted, c.NotYetDue} {
		for _, origin := range origins {
			buffer = binary.AppendUvarint(wire.AppendBytes(buffer, origin.Source), uint64(len(origin.Host)))
			buffer = binary.AppendUvarint(buffer, uint64(baseTime-origin.Watermark))
		}
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(c.Stops)))
	for _, stop := range c.Stops {
		buffer = wire.AppendUvarints(append(buffer, wire.EncodeFlags(stop.IsRecent)),
			uint64(stop.Times.Start), uint64(stop.Times.End-stop.Times.Start), uint64(len(stop.Hosts)))
		for _, host := range stop.Hosts {
			buffer = wire.AppendBytes(buffer, host)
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
	data := r.ReadBytes()
	end := len(r.text) - len(r.Remaining())
	return responseReader{wire.NewReader(data), r.text[end-len(data) : end]}
}

func (r *responseReader) readSubstring() string { return r.readNested().text }

func (c *Coverage) read(reader *responseReader, baseTime int64) {
	c.Signal, c.Status = model.Signal(reader.ReadUvarint()), Status(reader.ReadUvarint())
	flags := c.listFlags()
	reader.ReadFlags(flags[:]...)
	c.OldUnaccountedCount, c.Complete = int(reader.ReadUvarint()), c.Status == StatusCovered
	c.LateSource, c.SilentSource = reader.readSubstring(), reader.readSubstring()
	lateSource := reader.readSubstring()
	c.LateStream = SourceProgress{Source: lateSource, Host: lateSource, Watermark: int64(reader.ReadUvarint())}
	c.PendingFrom = int64(reader.ReadUvarint())
	if c.Complete {
		c.CoveredThrough, c.CoveredWithoutStops, c.CoveredByOwnOrigins = baseTime, baseTime, baseTime
		c.DeliveredThrough, c.DeliveredWithoutStops = baseTime, baseTime
		return
	}
	c.CoveredThrough = baseTime - int64(reader.ReadUvarint())
	c.CoveredWithoutStops = c.CoveredThrough + int64(reader.ReadUvarint())
	c.DeliveredThrough = c.CoveredThrough + int64(reader.ReadUvarint())
	c.DeliveredWithoutStops = c.DeliveredThrough + int64(reader.ReadUvarint())
	c.CoveredByOwnOrigins = c.CoveredWithoutStops + int64(reader.ReadUvarint())
	c.LaggingCount, c.UnaccountedCount = int(reader.ReadUvarint()), int(reader.ReadUvarint())
	notYetDueCount := int(reader.ReadUvarint())
	c.TimelyCount = int(reader.ReadUvarint())
	c.OmittedCount, c.MeasurableThrough = int(reader.ReadUvarint()), int64(reader.ReadUvarint())
	c.LastStopTime = int64(reader.ReadUvarint())
	c.Lagging = readOrigins(reader, c.LaggingCount, baseTime)
	c.Unaccounted = readOrigins(reader, c.UnaccountedCount, baseTime)
	c.NotYetDue = readOrigins(reader, notYetDueCount, baseTime)
	for range reader.ReadCount() {
		var stop Stop
		reader.ReadFlags(&stop.IsRecent)
		stop.Times.Start = int64(reader.ReadUvarint())
		stop.Times.End = stop.Times.Start + int64(reader.ReadUvarint())
		for range reader.ReadCount() {
			stop.Hosts = append(stop.Hosts, reader.readSubstring())
		}
		c.Stops = append(c.Stops, stop)
	}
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
	type encodedCoverage struct {
		service string
		fields  responseReader
	}
	var entries []*encodedCoverage
	for _, response := range responses {
		reader := responseReader{wire.NewReader(response), string(response)}
		for len(reader.Remaining()) > 0 {
			entries = append(entries, &encodedCoverage{reader.readSubstring(), reader.readNested()})
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(entries, func(a, b *encodedCoverage) int { // The fields start with the signal.
		return cmp.Or(strings.Compare(a.service, b.service), strings.Compare(a.fields.text, b.fields.text))
	})
	result := make([]Coverage, len(entries))
	for index, entry := range entries {
		result[index].Service = entry.service
		result[index].read(&entry.fields, baseTime)
		if err := entry.fields.Err(); err != nil {
			return nil, err
		}
	}
	return result, nil
}
