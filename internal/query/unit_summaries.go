package query

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// readSummaries answers taskReadSummaries with encoded summaries, each after its index into Services. Those of a part
// are sent as stored and still compressed, because the coordinator has to decode and merge them anyway.
func (w *worker) readSummaries(ctx context.Context) ([]byte, error) {
	var mutex sync.Mutex
	var indexes []int
	var pieces [][]byte
	addPiece := func(index int, encoded []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		indexes, pieces = append(indexes, index), append(pieces, encoded)
		return w.memory.Reserve(2 * int64(len(encoded)))
	}
	logPieces := make([][]*summary.Summary, len(w.Services))
	err := admission.ForEach(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) error {
		u := &w.Units[unitIndex]
		if u.isWholePart() {
			return w.readPartSummaries(ctx, u, w.Services, func(index int, encoded part.EncodedSummary) error { return addPiece(index, encoded.Data) })
		}
		return w.visitLogSummaries(ctx, u, w.MetricsEnd, func(summaries []summary.ServiceSummary) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, piece := range summaries {
				if index, found := findService(w.Services, piece.Service); found {
					logPieces[index] = append(logPieces[index], piece.Summary.Slice(w.Services[index].Times))
				}
			}
		})
	})
	if err == nil && slices.ContainsFunc(logPieces, func(pieces []*summary.Summary) bool { return len(pieces) > 0 }) {
		err = admission.RunEach(ctx, len(w.Services), func(_ context.Context, index int) error {
			if merged := summary.Merge(logPieces[index]...); !merged.IsEmpty() {
				return addPiece(index, pack.AppendUncompressed(nil, merged.AppendEncoded(nil)))
			}
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	sizeBytes := 8 * int(counterCount)
	for _, piece := range pieces {
		sizeBytes += 2*binary.MaxVarintLen32 + len(piece)
	}
	payload := make([]byte, 0, sizeBytes)
	for position, piece := range pieces {
		payload = wire.AppendBytes(binary.AppendUvarint(payload, uint64(indexes[position])), piece)
	}
	return payload, nil
}

func findService(requests []serviceTimes, service string) (index int, found bool) {
	return slices.BinarySearchFunc(requests, service, func(request serviceTimes, name string) int { return strings.Compare(request.Service, name) })
}

// readPartSummaries calls visit with each stored summary that can have rows for one of the sorted requests.
func (w *worker) readPartSummaries(ctx context.Context, u *unit, requests []serviceTimes, visit func(requestIndex int, encoded part.EncodedSummary) error) error {
	var services []string
	for _, request := range requests {
		if request.Times.Overlaps(u.Times) {
			services = append(services, request.Service)
		}
	}
	if len(services) == 0 {
		return nil
	}
	opened, err := w.openUnit(ctx, u)
	if err != nil {
		return err
	}
	stored, err := w.readEncodedSummaries(ctx, opened, services)
	for _, piece := range stored {
		if index, _ := findService(requests, piece.Service); err == nil {
			err = visit(index, piece)
		}
	}
	return err
}

type partKey struct {
	tenant string
	part   model.PartID
}

// readEncodedSummaries returns the summaries of the sorted services in a part. From an object it reads and caches those of
// all services with one request, because each home node asks for a different, scattered subset.
func (w *worker) readEncodedSummaries(ctx context.Context, opened *openedPart, services []string) ([]part.EncodedSummary, error) {
	const readBytes = 4 << 20
	read := func(ctx context.Context, services []string) (stored []part.EncodedSummary, err error) {
		err = admission.UseMemory(ctx, readBytes, func(ctx context.Context) (err error) {
			stored, err = opened.reader.ReadSummaries(ctx, w.Tenant, services)
			return err
		})
		return stored, err
	}
	if !slices.ContainsFunc(services, func(service string) bool { return opened.reader.HasService(w.Tenant, service) }) {
		return nil, nil
	}
	if !opened.isCold {
		return read(ctx, services)
	}
	all, err := w.engine.coldSummaries.GetOrCompute(ctx, partKey{w.Tenant, opened.id}, func(ctx context.Context) ([]part.EncodedSummary, int64, error) {
		const entryBytes = 64
		all, err := read(ctx, nil)
		var sizeBytes int64
		for _, piece := range all {
			sizeBytes += entryBytes + int64(cap(piece.Data))
		}
		return all, sizeBytes, err
	})
	var selected []part.EncodedSummary
	for _, piece := range all {
		if _, found := slices.BinarySearch(services, piece.Service); found {
			selected = append(selected, piece)
		}
	}
	return selected, err
}
