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
	buffer = c.appendProgress(buffer, baseTime)
	if c.Assumptions != (Assumptions{}) { // The last fields are optional.
		buffer = append(buffer,
			wire.EncodeFlags(c.HasForgottenOrigins, c.HasRecentRecording, c.HasLateRecords, c.HasNodeOutage))
		buffer = wire.AppendUvarints(buffer, uint64(c.ReplacedTimes.Start), uint64(c.ReplacedTimes.End))
	}
	return buffer
}

func (c *Coverage) appendProgress(buffer []byte, baseTime int64) []byte {
	buffer = append(buffer, byte(c.Signal), byte(c.Status))
	if c.Status == StatusCovered {
		return buffer
	}
	buffer = wire.AppendUvarints(buffer, uint64(baseTime-c.CoveredThrough),
		uint64(c.CoveredWithoutSilent-c.CoveredThrough), uint64(c.DeliveredThrough-c.CoveredThrough),
		uint64(c.DeliveredWithoutSilent-c.DeliveredThrough),
		uint64(c.LaggingCount), uint64(c.SilentCount), uint64(len(c.NotYetDue)),
		uint64(c.TimelyCount), uint64(c.OmittedCount), uint64(c.LastSilentTime))
	buffer = append(buffer, wire.EncodeFlags(c.HasSilentDeclaration))
	for _, origins := range [...][]SourceProgress{c.Lagging, c.Silent, c.NotYetDue} {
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
	data := r.ReadBytes()
	end := len(r.text) - len(r.Remaining())
	return responseReader{wire.NewReader(data), r.text[end-len(data) : end]}
}

func (r *responseReader) readSubstring() string { return r.readNested().text }

func (c *Coverage) read(reader *responseReader, baseTime int64) {
	c.readProgress(reader, baseTime)
	if len(reader.Remaining()) > 0 {
		reader.ReadFlags(&c.HasForgottenOrigins, &c.HasRecentRecording, &c.HasLateRecords, &c.HasNodeOutage)
		c.ReplacedTimes = model.TimeRange{Start: int64(reader.ReadUvarint()), End: int64(reader.ReadUvarint())}
	}
}

func (c *Coverage) readProgress(reader *responseReader, baseTime int64) {
	c.Signal, c.Status = model.Signal(reader.ReadUvarint()), Status(reader.ReadUvarint())
	c.Complete = c.Status == StatusCovered
	if c.Complete {
		c.CoveredThrough, c.CoveredWithoutSilent = baseTime, baseTime
		c.DeliveredThrough, c.DeliveredWithoutSilent = baseTime, baseTime
		return
	}
	c.CoveredThrough = baseTime - int64(reader.ReadUvarint())
	c.CoveredWithoutSilent = c.CoveredThrough + int64(reader.ReadUvarint())
	c.DeliveredThrough = c.CoveredThrough + int64(reader.ReadUvarint())
	c.DeliveredWithoutSilent = c.DeliveredThrough + int64(reader.ReadUvarint())
	c.LaggingCount, c.SilentCount = int(reader.ReadUvarint()), int(reader.ReadUvarint())
	notYetDueCount := int(reader.ReadUvarint())
	c.TimelyCount = int(reader.ReadUvarint())
	c.OmittedCount, c.LastSilentTime = int(reader.ReadUvarint()), int64(reader.ReadUvarint())
	reader.ReadFlags(&c.HasSilentDeclaration)
	c.Lagging = readOrigins(reader, c.LaggingCount, baseTime)
	c.Silent = readOrigins(reader, c.SilentCount, baseTime)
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
