package segment

import (
	"bytes"
	"context"
	"os"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// wholeFileTimeout replaces IOTimeout for ReadFile, whose size a busy disk needs longer for.
const wholeFileTimeout = 30 * time.Second

// ReadFile returns the verified bytes of the file of s.
func (s *Segment) ReadFile() ([]byte, error) {
	var data []byte
	err := s.directory.RunIO(wholeFileTimeout, func() (err error) {
		if data, err = os.ReadFile(s.directory.GetPath(s.FileID)); err != nil {
			return s.classifyOpenError(err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if _, err := DecodeFile(s.Description, data); err != nil {
		return nil, &DamageError{s, err}
	}
	return data, nil
}

// DecodeFile verifies a result of ReadFile, and returns it as a segment in memory that retains data.
func DecodeFile(description Description, data []byte) (*Segment, error) {
	decoded := &Segment{Description: description}
	index, err := decoded.readIndex(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	decoded.FileID, decoded.entries = 0, index.listEntries()
	for index := range decoded.entries {
		next := &decoded.entries[index]
		if err := next.setData(data[next.offset:]); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

// Restrict returns the entries and the erasures of a result of DecodeFile that lie in cells, for WriteFiles. Each
// region of cells has whole cells of AllServices.
func (s *Segment) Restrict(ctx context.Context, merger *summary.Merger, cells Regions) (*Segment, error) {
	var builder Builder
	for _, source := range s.entries {
		var pieces []summary.Piece
		for _, times := range cells.GetTimes(source.tenant, AllServices, source.layer).Intersect(TimeSet{source.times}) {
			pieces = append(pieces, source.getPiece(times))
		}
		err := admission.Yield(ctx)
		if len(pieces) == 1 && pieces[0].Times == source.times {
			builder.entries = append(builder.entries, source)
		} else if len(pieces) > 0 && err == nil {
			err = builder.AddLayer(merger, source.tenant, source.service, source.layer, pieces)
		}
		if err != nil {
			return nil, err
		}
	}
	var erasures Regions
	for _, erasure := range s.Erasures {
		for layer := range erasure.Layers.All() {
			times := erasure.Times.Intersect(cells.GetTimes(erasure.Tenant, AllServices, layer))
			erasures = erasures.Add(&Region{erasure.Tenant, erasure.Service, 1 << layer, times})
		}
	}
	return builder.Build(erasures), nil
}
