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

// compactionKey is equal for chunks of one stream whose samples are decoded in the same way.
type compactionKey struct {
	labelsHash, optionalLabelsHash xxh3.Uint128
	replica                        string
	component                      component
	temporality                    block.Temporality
	isRemoteWrite                  bool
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

// chunkCompactor merges chunks of samples, of exemplars or of a listing into one for each compactionKey.
type chunkCompactor struct {
	hasExemplars bool

	chunks    []chunk
	indexes   map[compactionKey]int // In chunks.
	sizeBytes int                   // Of chunks.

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
		labelsHash := xxh3.Hash128(labelBytes)
		labelBytes = source.listOptionalLabels().Bytes(labelBytes)
		key := compactionKey{
			labelsHash, xxh3.Hash128(labelBytes), source.output.family.replica,
			source.output.component, series.Temporality, series.RemoteWrite,
		}
		index, exists := c.indexes[key]
		if !exists {
			index, c.indexes[key] = len(c.chunks), len(c.chunks)
			c.chunks = append(c.chunks, chunk{target: source.target, scope: source.scope, output: source.output})
		}
		if c.hasExemplars {
			c.chunks[index].payload = appendExemplars(c.chunks[index].payload, source.payload)
		} else if source.times != nil {
			addedByIndex[index] = append(addedByIndex[index], source)
		}
	}
	knownTimes := map[xxh3.Uint128]*timeList{}
	c.sizeBytes = 0
	for index := range c.chunks {
		if sources := addedByIndex[index]; len(sources) > 0 {
			if err := cmp.Or(admission.Yield(ctx), c.mergeChunks(&c.chunks[index], sources)); err != nil {
				return err
			}
		}
		c.sizeBytes += shareTimes(c.chunks[index:index+1], knownTimes)
	}
	return nil
}

// removeChunks removes the chunks for which isExcluded is true.
func (c *chunkCompactor) removeChunks(isExcluded func(chunk) bool) {
	if !slices.ContainsFunc(c.chunks, isExcluded) {
		return
	}
	kept := make([]chunk, 0, len(c.chunks))
	for key, index := range c.indexes {
		if isExcluded(c.chunks[index]) {
			delete(c.indexes, key)
		} else {
			c.indexes[key], kept = len(kept), append(kept, c.chunks[index])
		}
	}
	c.chunks, c.sizeBytes = kept, shareTimes(kept, map[xxh3.Uint128]*timeList{})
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
	c.encodeSamples(destination, flags)
	return nil
}

// encodeSamples sets the times and the payload of destination to the sorted c.samples.
func (c *chunkCompactor) encodeSamples(destination *chunk, flags byte) {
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

// shareTimes lets the series of a scrape share their times, which it adds to knownTimes by the hash of their frames.
// It returns the memory of chunks, without the times that were known.
func shareTimes(chunks []chunk, knownTimes map[xxh3.Uint128]*timeList) (sizeBytes int) {
	for index := range chunks {
		current := &chunks[index]
		if sizeBytes += bytesPerChunk + len(current.payload); current.times == nil {
			continue
		}
		hash := xxh3.Hash128Seed(current.times.frames, uint64(current.times.count))
		if knownTimes[hash] == nil {
			knownTimes[hash], sizeBytes = current.times, sizeBytes+len(current.times.frames)
		}
		current.times = knownTimes[hash]
	}
	return sizeBytes
}
