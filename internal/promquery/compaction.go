package promquery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// A series arrives as one chunk for each block that holds it, so the memory of its chunks depends on the layout of
// parts. A request that exceeds its limit is therefore repeated with one sorted chunk for each series, whose size
// depends only on the samples. Only that size decides on a refusal.

const (
	// chunkMarginDivisor gives the fraction by which other frame boundaries may change the size of the same samples.
	chunkMarginDivisor = 4
	// pendingLimitDivisor gives the fraction of the request's limit at which received chunks are compacted.
	pendingLimitDivisor = 8
)

// Run calls serve, which uses r. If that exceeds the memory of a request, it invalidates the results of r, and calls
// serve once more with compaction.
func (r *Reader) Run(serve func() error) error {
	err := serve()
	if !r.hasScanned.Load() || !model.HasCode(err, model.CodeTooLarge) {
		return err
	}
	r.closeQueries()
	r.conflictCount.Store(0)
	r.memory.ReleaseAll()
	r.chargedBytes, r.compactsChunks = 0, true
	return serve()
}

// compactionKey is equal for chunks with the same labels whose samples are decoded in the same way.
type compactionKey struct {
	labelsHash    xxh3.Uint128
	component     component
	temporality   block.Temporality
	isRemoteWrite bool
}

// encodedSample is a sample as a chunk stores it.
type encodedSample struct {
	timeNanos, valueBits, startNanos int64
	histogram                        []byte // Its share of sampleExtractor.appendHistograms.
}

func compareEncodedSamples(a, b encodedSample) int {
	if a.timeNanos != b.timeNanos {
		return cmp.Compare(a.timeNanos, b.timeNanos)
	}
	return cmp.Or(cmp.Compare(a.valueBits, b.valueBits), cmp.Compare(a.startNanos, b.startNanos),
		bytes.Compare(a.histogram, b.histogram))
}

// chunkCompactor merges chunks of samples, or of a listing, into one for each compactionKey.
type chunkCompactor struct {
	chunks  []chunk
	indexes map[compactionKey]int // In chunks.
	// timeLists lets the series of a scrape share their times. The key is the hash of the frames.
	timeLists map[xxh3.Uint128]*timeList

	decoder sampleDecoder
	frames  pack.FrameWriter
	samples []encodedSample
	column  []int64
}

// addChunks retains no memory of the partial results that added aliases.
func (c *chunkCompactor) addChunks(ctx context.Context, added []chunk) error {
	var labelBytes []byte
	addedByIndex := map[int][]*chunk{}
	for position := range added {
		source := &added[position]
		labelBytes = source.buildLabels().Bytes(labelBytes)
		series := source.output.family.series
		key := compactionKey{xxh3.Hash128(labelBytes), source.output.component, series.Temporality, series.RemoteWrite}
		index, exists := c.indexes[key]
		if !exists {
			index, c.indexes[key] = len(c.chunks), len(c.chunks)
			c.chunks = append(c.chunks, chunk{target: source.target, output: source.output})
		}
		if source.times != nil {
			addedByIndex[index] = append(addedByIndex[index], source)
		}
	}
	c.timeLists = map[xxh3.Uint128]*timeList{}
	for index := range c.chunks {
		destination := &c.chunks[index]
		if sources := addedByIndex[index]; len(sources) > 0 {
			if err := cmp.Or(admission.Yield(ctx), c.mergeChunks(destination, sources)); err != nil {
				return err
			}
		}
		if destination.times != nil {
			hash := xxh3.Hash128Seed(destination.times.frames, uint64(destination.times.count))
			destination.times = cmp.Or(c.timeLists[hash], destination.times)
			c.timeLists[hash] = destination.times
		}
	}
	return nil
}

func (c *chunkCompactor) mergeChunks(destination *chunk, sources []*chunk) error {
	c.samples = c.samples[:0]
	if destination.times != nil {
		sources = append([]*chunk{destination}, sources...)
	}
	var flags byte
	for _, source := range sources {
		if err := c.appendSamples(source); err != nil {
			return err
		}
		flags |= source.payload[0] & hasStaleMarkers
	}
	slices.SortFunc(c.samples, compareEncodedSamples)
	appendColumn := func(appendValues func([]int64), getValue func(encodedSample) int64) {
		c.column = c.column[:0]
		for _, current := range c.samples {
			c.column = append(c.column, getValue(current))
		}
		appendValues(c.column)
	}
	c.frames.Reset()
	appendColumn(c.frames.AppendInts, func(s encodedSample) int64 { return s.timeNanos })
	destination.times = &timeList{len(c.samples), c.samples[0].timeNanos, appendFrames(nil, &c.frames)}
	c.frames.Reset()
	appendColumn(c.frames.AppendFloats, func(s encodedSample) int64 { return s.valueBits })
	if slices.ContainsFunc(c.samples, func(s encodedSample) bool { return s.startNanos != 0 }) {
		flags |= hasStartTimes
		appendColumn(c.frames.AppendInts, func(s encodedSample) int64 { return s.startNanos })
	}
	for _, current := range c.samples {
		c.frames.Bits = append(c.frames.Bits, current.histogram...)
	}
	capacityBytes := 1 + binary.MaxVarintLen32 + len(c.frames.Control) + len(c.frames.Bits)
	destination.payload = appendFrames(append(make([]byte, 0, capacityBytes), flags), &c.frames)
	return nil
}

func (c *chunkCompactor) appendSamples(source *chunk) error {
	d := &c.decoder
	histograms, err := d.decodeColumns(source)
	for index := 0; err == nil && index < len(d.times); index++ {
		current := encodedSample{timeNanos: d.times[index], valueBits: d.values[index]}
		if len(d.startTimes) > 0 {
			current.startNanos = d.startTimes[index]
		}
		if source.output.component == componentNativeHistogram {
			current.histogram = readEncodedHistogram(&histograms)
		}
		c.samples = append(c.samples, current)
	}
	return cmp.Or(err, histograms.Err())
}

func readEncodedHistogram(reader *wire.Reader) []byte {
	data := reader.Remaining()
	if isHistogram := reader.ReadUvarint() != 0; isHistogram {
		reader.ReadUvarint()
		reader.ReadBytes()
	}
	return data[:len(data)-len(reader.Remaining())]
}

func (c *chunkCompactor) measureBytes() (sizeBytes int) {
	for index := range c.chunks {
		sizeBytes += bytesPerChunk + len(c.chunks[index].payload)
	}
	for _, times := range c.timeLists {
		sizeBytes += len(times.frames)
	}
	return sizeBytes
}

// scanCompactedChunks is scanChunks with one chunk for each compactionKey.
func (r *Reader) scanCompactedChunks(
	ctx context.Context, requests []query.ScanRequest,
) ([]chunk, []hashedChunk, error) {
	ctx, scanRequest := admission.StartChild(ctx) // The responses of the nodes depend on the layout too.
	defer scanRequest.Finish()
	memory := admission.NewWorkingAccount(ctx)
	defer memory.Close()
	compactor := chunkCompactor{indexes: map[compactionKey]int{}}
	parser := chunkParser{translation: getTranslation(r.isVersion040())}
	var pending []chunk
	var pendingBytes, chargedBytes int
	compactPending := func() error {
		if err := compactor.addChunks(ctx, pending); err != nil {
			return err
		}
		previousBytes := chargedBytes
		pending, pendingBytes, chargedBytes = nil, 0, compactor.measureBytes()
		memory.ReleaseAll()
		return r.reserveBytes(chargedBytes - previousBytes)
	}
	maxPendingBytes := admission.GetRequestLimit(ctx) / pendingLimitDivisor
	for _, request := range requests {
		request.ResponseBytes = maxPendingBytes / 2
		err := r.engine.storage.ScanReduced(ctx, r.snapshot, request, func(partial []byte) error {
			chunks, sizeBytes := make([]chunk, countChunks(partial)), measurePartial(partial)
			if err := cmp.Or(memory.Reserve(int64(sizeBytes)), parser.parseChunks(chunks, partial)); err != nil {
				return err
			}
			pending, pendingBytes = append(pending, chunks...), pendingBytes+sizeBytes
			if int64(pendingBytes) < maxPendingBytes {
				return nil
			}
			return compactPending()
		})
		if err != nil {
			return nil, nil, ClassifyRefusal(err)
		}
	}
	err := compactPending()
	hashes := make([]hashedChunk, len(compactor.chunks))
	for index, source := range compactor.chunks {
		hashes[index] = hashedChunk{source.output.hashLabels(source.target), index}
	}
	return compactor.chunks, hashes, err
}
