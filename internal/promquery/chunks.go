package promquery

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// chunk is some samples or exemplars of one Prometheus series, as a node returns them. They stay packed until the
// series is evaluated. docs/formats/query-tasks.md describes the encoding.
type chunk struct {
	target *target
	scope  *scope
	output *output
	times  *timeList // Nil without samples.
	// payload extends to the end of the partial result, because frames decode faster with bytes after them.
	payload []byte

	isMargin bool // Its samples are outside the requested range. See scanWithMargins.
}

// timeList is the nanosecond times of a chunk's samples. The series of one scrape share it.
type timeList struct {
	count  int
	first  int64
	frames []byte // As chunk.payload.
}

func appendFrames(buffer []byte, frames *pack.FrameWriter) []byte {
	return append(wire.AppendBytes(buffer, frames.Control), frames.Bits...)
}

func openFrames(data []byte) pack.FrameReader {
	reader := wire.NewReader(data)
	return pack.FrameReader{Control: wire.NewReader(reader.ReadBytes()), Bits: reader}
}

// chunkWriter encodes the chunks of one partial result.
type chunkWriter struct {
	encoded                   []byte
	chunkCount                uint32
	resources, scopes, series entryWriter
	previousTimes             []int64
	frames                    pack.FrameWriter
	scratch                   []byte
}

// entryWriter writes an entry of a dictionary as 0 and its bytes at its first use, and as its number afterwards.
type entryWriter struct {
	numbers      codeCache[uint64]
	entryCount   uint64
	writtenCount uint64
}

func (w *entryWriter) initialize(dictionary *block.Dictionary, lookupCount int) {
	w.numbers = newCodeCache(dictionary, lookupCount, func([]byte) uint64 { w.entryCount++; return w.entryCount })
}

func (w *entryWriter) appendEntry(buffer []byte, code uint32) []byte {
	if number := w.numbers.get(code); number <= w.writtenCount {
		return binary.AppendUvarint(buffer, number)
	}
	w.writtenCount++
	return wire.AppendBytes(append(buffer, 0), w.numbers.dictionary.Get(code))
}

const chunkCountBytes = 4

var chunkWriters = sync.Pool{New: func() any { return new(chunkWriter) }}

func (s *selector) newChunkWriter(table *block.RunTable) *chunkWriter {
	w := chunkWriters.Get().(*chunkWriter)
	w.encoded, w.chunkCount, w.previousTimes = block.Resize(w.encoded, chunkCountBytes), 0, w.previousTimes[:0]
	w.resources.initialize(&table.Resources, len(table.Runs))
	w.scopes.initialize(&table.Scopes, len(table.Runs))
	w.series.initialize(&table.Series, len(table.Runs))
	return w
}

// addChunk appends a chunk of the output o of run. The times of a result's chunks are all empty, or none is.
func (w *chunkWriter) addChunk(run block.SeriesRun, o *output, times []int64, payload []byte) {
	data := w.series.appendEntry(w.resources.appendEntry(w.encoded, run.Resource), run.Series)
	data = w.scopes.appendEntry(data, run.Scope)
	switch o.component { //nolint:exhaustive // Only these two have more than an index.
	case componentTargetInfo:
		data = append(data, 0)
	case componentQuantile:
		data = binary.LittleEndian.AppendUint64(binary.AppendUvarint(data, uint64(o.index+1)),
			math.Float64bits(o.quantile))
	default:
		data = binary.AppendUvarint(data, uint64(o.index+1))
	}
	if slices.Equal(times, w.previousTimes) {
		data = append(data, 0)
	} else {
		w.previousTimes = append(w.previousTimes[:0], times...)
		w.frames.Reset()
		w.frames.AppendInts(times)
		w.scratch = appendFrames(w.scratch[:0], &w.frames)
		data = wire.AppendBytes(binary.AppendVarint(binary.AppendUvarint(data, uint64(len(times))), times[0]),
			w.scratch)
	}
	w.encoded, w.chunkCount = wire.AppendBytes(data, payload), w.chunkCount+1
}

// finish invalidates w. It returns nil if there is no chunk.
func (w *chunkWriter) finish() []byte {
	defer chunkWriters.Put(w)
	w.resources, w.scopes, w.series = entryWriter{}, entryWriter{}, entryWriter{}
	if w.chunkCount == 0 {
		return nil
	}
	binary.LittleEndian.PutUint32(w.encoded, w.chunkCount)
	return slices.Clone(w.encoded)
}

// countChunks returns the number of chunks in a partial result.
func countChunks(partial []byte) int {
	if len(partial) < chunkCountBytes {
		return 0
	}
	return min(int(binary.LittleEndian.Uint32(partial)), len(partial))
}

// chunkParser reverses chunkWriter. It reuses its buffers.
type chunkParser struct {
	mergesReplicas bool
	adder          labelAdder

	targets  []*target
	scopes   []*scope
	families []*family
}

func (r *Reader) newChunkParser() *chunkParser {
	p := &chunkParser{mergesReplicas: !slices.ContainsFunc(r.namedLabels, semconv.IsReplicaLabel)}
	p.adder.names = slices.DeleteFunc(slices.Clone(r.namedLabels), func(name string) bool {
		return name == nameLabel || slices.Contains(targetLabels, name)
	})
	return p
}

// parseChunks fills chunks, whose length is countChunks(partial). They alias partial.
func (p *chunkParser) parseChunks(chunks []chunk, partial []byte) error {
	reader := wire.NewReader(partial)
	reader.ReadFixed(chunkCountBytes)
	p.targets, p.scopes, p.families = p.targets[:0], p.scopes[:0], p.families[:0]
	var times *timeList
	for index := range chunks {
		origin, source := readEntry(&reader, &p.targets, targetCache),
			readEntry(&reader, &p.families, familyCache)
		chunkScope := readEntry(&reader, &p.scopes, scopeCache)
		outputNumber := reader.ReadUvarint()
		if reader.Err() != nil || outputNumber > uint64(len(source.outputs)) {
			reader.Fail()
			break
		}
		if source.withoutReplica != nil && p.mergesReplicas {
			source = source.withoutReplica
		}
		o := &targetInfoFamily.outputs[0]
		if outputNumber > 0 {
			o = &source.outputs[outputNumber-1]
		}
		if o.component == componentQuantile {
			o = o.withQuantile(math.Float64frombits(reader.ReadUint64()))
		}
		if count := reader.ReadUvarint(); count > 0 {
			times = &timeList{count: int(uint32(count)), first: reader.ReadVarint(), frames: readUnclipped(&reader)}
		}
		chunks[index] = chunk{target: origin, scope: chunkScope, output: o, times: times, payload: readUnclipped(&reader)}
		p.adder.addLabels(&chunks[index])
	}
	return reader.Err()
}

// readEntry reverses appendEntry.
func readEntry[Parsed any](reader *wire.Reader, entries *[]*Parsed, parser *block.ParseCache[*Parsed]) *Parsed {
	number := reader.ReadUvarint()
	if number == 0 {
		*entries = append(*entries, parser.Get(reader.ReadBytes()))
		number = uint64(len(*entries))
	}
	if number > uint64(len(*entries)) {
		reader.Fail()
		return nil
	}
	return (*entries)[number-1]
}

// readUnclipped reads a length-prefixed value, and returns it together with the rest of the input.
func readUnclipped(reader *wire.Reader) []byte {
	size := reader.ReadCount()
	value := reader.Remaining()
	reader.ReadFixed(size)
	return value
}
