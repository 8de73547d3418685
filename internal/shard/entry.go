package shard

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
	"github.com/epochstore/epochstore/internal/wire"
)

// The format versions of an entry. Version 1 had no origins and no commands but spills.
const (
	entryVersionWithOrigins = 2
	entryVersionWithCounts  = 3 // Only an entry with counts has it.
	entryVersionWithStamp   = 4 // Only an entry with a removal stamp has it. It needs model.Version070.
	// headerOnlyFlag is added to the version of an entry that has the size of its body instead of the body.
	headerOnlyFlag = 64
)

// entry is the content of a log entry. docs/formats/log-entry.md describes its encoding.
type entry struct {
	// The leader checked the batch in this term, against the state at checkedIndex and its proposals in flight.
	term, checkedIndex uint64
	header             *Header
	contentKey         batchindex.Key // Of the batch ID and the payload. Zero if the batch is applied each time.
	idKey              batchindex.Key // Of the opaque batch ID or, without contentKey, of the delivery ID. Can be zero.
	payload            Payload
	counts             storedCounts
	removalStamp       catalog.RemovalStamp // Of the batch's times when the leader checked it.
	hasStamp           bool                 // The encoding includes removalStamp.
	removedBodyBytes   int                  // Of a header-only entry.
}

// minRemovedBodyBytes is the size from which a body is removed. The rest of an entry is about as large.
const minRemovedBodyBytes = 128

// PayloadCodec implements consensus.PayloadCodec for the entries of shards.
type PayloadCodec struct{}

// RemovePayload implements consensus.PayloadCodec.
func (c PayloadCodec) RemovePayload(data []byte) []byte {
	if len(data) == 0 || c.LacksPayload(data) {
		return data
	}
	reader := wire.NewReader(data[1:])
	bodyBytes := len(reader.ReadBytes())
	if bodyBytes < minRemovedBodyBytes {
		return data
	}
	trailer := reader.Remaining()
	header := append(make([]byte, 0, 1+binary.MaxVarintLen32+len(trailer)), data[0]|headerOnlyFlag)
	return append(binary.AppendUvarint(header, uint64(bodyBytes)), trailer...)
}

// LacksPayload implements consensus.PayloadCodec.
func (PayloadCodec) LacksPayload(data []byte) bool {
	return len(data) > 0 && data[0]&headerOnlyFlag != 0
}

// isEffective reports whether the leader's check still holds for an entry that commits in term, after table.
func (e *entry) isEffective(term uint64, table *Table) bool {
	if command := e.header.Command; command != nil {
		return e.term == term && !command.changesFencedStreams(table)
	}
	if e.term != term || table.FenceIndex > e.checkedIndex {
		return false
	}
	lastSequence := e.header.BaseSequence
	if stream := table.Streams[e.header.Stream]; stream != nil {
		lastSequence = stream.Sequence
	} else if table.SpillIndex > e.checkedIndex {
		return false // The stream can have advanced past BaseSequence before it was spilled.
	}
	return e.header.Sequence == 0 || e.header.Sequence == lastSequence+1 ||
		e.header.SkipsSequences && e.header.Sequence > lastSequence
}

// Payload is a request body as sent or as masked, and the options with which every replica decodes it.
type Payload struct {
	Body     []byte
	Encoding otlp.Encoding
	Options  otlp.Options
	// SentDigest is set if Body has been masked. It is not encoded.
	SentDigest Digest
}

// maxPooledBufferBytes keeps an occasional large request from occupying the pool.
const maxPooledBufferBytes = 8 << 20

var (
	decompressionBuffers = sync.Pool{New: func() any { return new([]byte) }}
	entryBuffers         = sync.Pool{New: func() any { return new([]byte) }}
)

// Decompress calls visit with the decompressed body, which is valid only during the call.
func (p *Payload) Decompress(decompressor otlp.Decompressor, visit func(decompressedData []byte) error) error {
	buffer := decompressionBuffers.Get().(*[]byte)
	defer decompressionBuffers.Put(buffer)
	decompressedData, err := decompressor.Decompress(*buffer, p.Encoding, p.Body)
	if err != nil {
		return err
	}
	if p.Encoding != otlp.EncodingIdentity && len(decompressedData) > 0 &&
		cap(decompressedData) <= maxPooledBufferBytes {
		*buffer = decompressedData
	}
	return visit(decompressedData)
}

func (p *Payload) decode() (batch *otlp.Batch, err error) {
	decompressor := otlp.Decompressor{LimitBytes: otlp.MaxPayloadBytes, IgnoresTrailingBytes: true}
	err = p.Decompress(decompressor, func(decompressedData []byte) error {
		batch, err = otlp.Decode(decompressedData, p.Options)
		return err
	})
	return batch, err
}

// appendBody appends the first part of the encoding, with capacity for appendTrailer. The body comes first so that
// it is copied before the leader takes the lock under which it completes the header.
func (e *entry) appendBody(data []byte) []byte {
	const usualTrailerBytes = 256
	data = slices.Grow(data, len(e.payload.Body)+len(e.header.Origins)+usualTrailerBytes)
	version := byte(entryVersionWithOrigins)
	if e.hasStamp {
		version = entryVersionWithStamp
	} else if e.counts != (storedCounts{}) {
		version = entryVersionWithCounts
	}
	return wire.AppendBytes(append(data, version), e.payload.Body)
}

func (e *entry) appendTrailer(data []byte) []byte {
	data = appendHeader(binary.AppendUvarint(binary.AppendUvarint(data, e.term), e.checkedIndex), e.header)
	data = append(append(data, e.contentKey[:]...), e.idKey[:]...)
	options := &e.payload.Options
	for _, value := range [...]int64{
		int64(e.payload.Encoding), int64(options.Format), int64(options.Version), options.MinTime, options.MaxTime,
		int64(options.Limits.MaxAttributeCount), int64(options.Limits.MaxNestingDepth),
	} {
		data = binary.AppendVarint(data, value)
	}
	if hasReplicaLabel(options) {
		data = wire.AppendBytes(data, options.ReplicaLabel)
	}
	if e.hasStamp || e.counts != (storedCounts{}) {
		data = wire.AppendUvarints(data, e.counts[:]...)
	}
	if e.hasStamp {
		data = binary.LittleEndian.AppendUint64(data, uint64(e.removalStamp))
	}
	for _, row := range options.RefusedRows {
		data = binary.AppendUvarint(data, uint64(row))
	}
	return data
}

// hasReplicaLabel reports whether an entry with options has that field, which can be empty.
func hasReplicaLabel(options *otlp.Options) bool {
	return options.Format != otlp.FormatOTLP && options.Version >= otlp.ReplicaLabelVersion
}

// decodeEntry returns an entry whose body aliases data.
func decodeEntry(data []byte) (entry, error) {
	reader := wire.NewReader(data)
	version := reader.ReadUvarint() &^ headerOnlyFlag
	if version < 1 || version > entryVersionWithStamp {
		return entry{}, model.Errorf(model.CodeCorrupt,
			"log entry has format version=%d, expected 1 to %d", version, entryVersionWithStamp)
	}
	var decodedEntry entry
	if (PayloadCodec{}).LacksPayload(data) {
		decodedEntry.removedBodyBytes = int(reader.ReadUvarint())
	} else {
		decodedEntry.payload.Body = reader.ReadBytes()
	}
	decodedEntry.term, decodedEntry.checkedIndex = reader.ReadUvarint(), reader.ReadUvarint()
	if version >= entryVersionWithOrigins {
		decodedEntry.header = readHeader(&reader)
	} else {
		decodedEntry.header = readHeaderWithoutOrigins(&reader)
	}
	copy(decodedEntry.contentKey[:], reader.ReadFixed(batchindex.KeyBytes))
	copy(decodedEntry.idKey[:], reader.ReadFixed(batchindex.KeyBytes))
	decodedEntry.payload.Encoding = otlp.Encoding(reader.ReadVarint())
	stream := &decodedEntry.header.Stream
	decodedEntry.payload.Options = otlp.Options{
		Tenant: stream.Tenant, Source: stream.Source, Signal: stream.Signal,
		ReceiveTime: decodedEntry.header.ReceiveTime,
		Format:      otlp.Format(reader.ReadVarint()), Version: int(reader.ReadVarint()),
		MinTime: reader.ReadVarint(), MaxTime: reader.ReadVarint(),
		Limits: otlp.Limits{MaxAttributeCount: int(reader.ReadVarint()), MaxNestingDepth: int(reader.ReadVarint())},
	}
	if options := &decodedEntry.payload.Options; hasReplicaLabel(options) {
		options.ReplicaLabel = reader.ReadString()
	}
	if version >= entryVersionWithCounts {
		for index := range decodedEntry.counts {
			decodedEntry.counts[index] = reader.ReadUvarint()
		}
	}
	if decodedEntry.hasStamp = version == entryVersionWithStamp; decodedEntry.hasStamp {
		decodedEntry.removalStamp = catalog.RemovalStamp(reader.ReadUint64())
	}
	for options := &decodedEntry.payload.Options; len(reader.Remaining()) > 0; {
		options.RefusedRows = append(options.RefusedRows, uint32(reader.ReadUvarint()))
	}
	return decodedEntry, reader.Err()
}
