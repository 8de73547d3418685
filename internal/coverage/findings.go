package coverage

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// findings is what the coverage of one service needs from one or more shards. A source that covers the window adds nothing.
type findings struct {
	signals signalSet // On which any source has carried the service.
	lagging [model.SignalCount][]SourceProgress
	ended   [model.SignalCount][]SourceProgress
	shared  [model.SignalCount][]streamProgress // They are judged together, after the merge of all shards.
}

func (f *findings) reset() {
	f.signals = 0
	for _, signal := range model.Signals {
		f.lagging[signal], f.ended[signal], f.shared[signal] = f.lagging[signal][:0], f.ended[signal][:0], f.shared[signal][:0]
	}
}

// appendFindings appends the encoding of f. Times are relative to baseTime. The counts of a signal are present only if
// one is nonzero.
func appendFindings(buffer []byte, f *findings, baseTime int64) []byte {
	var listedSignals signalSet
	for _, signal := range model.Signals {
		if len(f.lagging[signal])+len(f.ended[signal])+len(f.shared[signal]) > 0 {
			listedSignals |= 1 << signal
		}
	}
	buffer = append(buffer, byte(f.signals), byte(listedSignals))
	for _, signal := range model.Signals {
		if !listedSignals.contains(signal) {
			continue
		}
		for _, sources := range [...][]SourceProgress{f.lagging[signal], f.ended[signal]} {
			buffer = binary.AppendUvarint(buffer, uint64(len(sources)))
			for _, source := range sources {
				buffer = appendSourceProgress(buffer, source, baseTime)
			}
		}
		buffer = binary.AppendUvarint(buffer, uint64(len(f.shared[signal])))
		for _, stream := range f.shared[signal] {
			buffer = appendSourceProgress(buffer, stream.SourceProgress, baseTime)
			buffer = binary.AppendVarint(binary.AppendVarint(buffer, stream.firstTime-baseTime), int64(stream.idleTolerance))
		}
	}
	return buffer
}

func appendSourceProgress(buffer []byte, source SourceProgress, baseTime int64) []byte {
	return binary.AppendVarint(wire.AppendBytes(buffer, source.Source), source.Watermark-baseTime)
}

// encodeServices returns the encoding of the distinct names in services.
func encodeServices(services []string) []byte {
	var body []byte
	for _, service := range slices.Compact(slices.Sorted(slices.Values(services))) {
		body = wire.AppendBytes(body, service)
	}
	return compressMessage(body)
}

func decodeServices(encoded []byte) (services []string, err error) {
	reader, err := newMessageReader(encoded)
	if err != nil {
		return nil, err
	}
	for reader.hasMore() {
		services = append(services, reader.readSubstring())
	}
	return services, reader.Err()
}

func compressMessage(body []byte) []byte { return s2.Encode(nil, body) }

// messageReader decodes a result of compressMessage. Its strings share one allocation.
type messageReader struct {
	wire.Reader
	body string
}

func newMessageReader(compressed []byte) (*messageReader, error) {
	body, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, model.Errorf(model.CodeCorrupt, "decompress coverage message: %v", err)
	}
	return &messageReader{Reader: wire.NewReader(body), body: string(body)}, nil
}

func (r *messageReader) hasMore() bool { return len(r.Remaining()) > 0 && r.Err() == nil }

func (r *messageReader) readSubstring() string {
	length := len(r.ReadBytes())
	end := len(r.body) - len(r.Remaining())
	return r.body[end-length : end]
}

func (r *messageReader) readSourceProgress(baseTime int64) SourceProgress {
	return SourceProgress{Source: r.readSubstring(), Watermark: r.ReadVarint() + baseTime}
}

// addFindings reads a result of appendFindings and adds it to f.
func (r *messageReader) addFindings(f *findings, baseTime int64) {
	f.signals |= signalSet(r.ReadUvarint())
	listedSignals := signalSet(r.ReadUvarint())
	for _, signal := range model.Signals {
		if !listedSignals.contains(signal) {
			continue
		}
		for _, sources := range [...]*[]SourceProgress{&f.lagging[signal], &f.ended[signal]} {
			for range r.ReadCount() {
				*sources = append(*sources, r.readSourceProgress(baseTime))
			}
		}
		for range r.ReadCount() {
			f.shared[signal] = append(f.shared[signal], streamProgress{
				SourceProgress: r.readSourceProgress(baseTime), signal: signal, carriesService: true,
				firstTime: r.ReadVarint() + baseTime, idleTolerance: time.Duration(r.ReadVarint()),
			})
		}
	}
}
