package shard

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
	"github.com/epochstore/epochstore/internal/wire"
)

// Metadata is what a sender states about a batch, apart from its payload.
type Metadata struct {
	Stream     model.StreamKey
	Sequence   uint64 // Zero if the sender has no counter.
	BatchID    string // Ignored if Sequence is set.
	Watermark  int64  // Valid if IsDeclared.
	IsDeclared bool
	IsClosed   bool
	IsShared   bool // See Header.IsShared.
	// IsAnonymous reports that the sender did not state its source, which other senders can therefore have too.
	IsAnonymous bool
	// IsDerived reports that the store has computed the records. They belong to no origin, so coverage ignores them.
	IsDerived bool
	// DeliveryID is random for each client request. It keeps a node that repeats the forwarding of a request from
	// duplicating a batch that has no other ID.
	DeliveryID uint64
}

// AppendEncoded appends the RPC encoding of m.
func (m *Metadata) AppendEncoded(buffer []byte) []byte {
	buffer = append(
		appendStreamKey(buffer, &m.Stream),
		wire.EncodeFlags(m.IsDeclared, m.IsClosed, m.IsShared, m.IsAnonymous, m.IsDerived),
	)
	buffer = wire.AppendBytes(binary.AppendUvarint(buffer, m.Sequence), m.BatchID)
	return binary.LittleEndian.AppendUint64(binary.AppendVarint(buffer, m.Watermark), m.DeliveryID)
}

// ReadMetadata is the inverse of Metadata.AppendEncoded.
func ReadMetadata(reader *wire.Reader) Metadata {
	metadata := Metadata{Stream: readStreamKey(reader)}
	reader.ReadFlags(&metadata.IsDeclared, &metadata.IsClosed, &metadata.IsShared, &metadata.IsAnonymous,
		&metadata.IsDerived)
	metadata.Sequence, metadata.BatchID = reader.ReadUvarint(), reader.ReadString()
	metadata.Watermark, metadata.DeliveryID = reader.ReadVarint(), reader.ReadUint64()
	return metadata
}

// Counts describes the records of a batch, as the fields of otlp.Batch do.
type Counts struct {
	RecordCount, RejectedCount                 int64
	RejectedMessage                            string
	SampleCount, HistogramCount, ExemplarCount int64
}

func getCounts(records *otlp.Batch) Counts {
	return Counts{
		RecordCount: int64(records.Records.RowCount()), RejectedCount: records.RejectedCount,
		RejectedMessage: records.RejectedMessage, SampleCount: records.SampleCount,
		HistogramCount: records.HistogramCount, ExemplarCount: records.ExemplarCount,
	}
}

// Batch is a decoded batch that is ready for Manager.Append.
type Batch struct {
	Counts Counts
	// BeforeWait, if set, is called before each wait for another batch or for a file.
	BeforeWait func()
	IsUrgent   bool // It does not wait for a group commit.
	// FormerRoutes lists where else an earlier attempt can have stored the batch.
	FormerRoutes []Route
	// SpreadRoute is set in the home shard if a spread lease would send the batch elsewhere.
	SpreadRoute *Route
	// HomeRoute is set for a spread batch of a named source.
	HomeRoute *Route
	// HasSpreadLease is set by Append, for a batch with either route, if its source has a current lease.
	HasSpreadLease bool
	// RefusalIfNew, if set, is the result of Append unless the batch is a duplicate.
	RefusalIfNew error

	records      *otlp.Batch // Belongs to the memtable once the batch applies.
	sizeBytes    int64
	payloadBytes int // Decompressed.
	batchID      string
	digest       Digest
	entry        entry
	sentPayload  Payload        // That of entry before any removal of rows.
	oversized    *oversizedRows // Set by DecodeOversizedBatch.
	routingHash  uint64
	// hasProvisionalKey means that the content key only finds an earlier attempt. See deriveKeys.
	hasProvisionalKey bool
	deliveryID        uint64
	// formerAttempts are those at FormerRoutes that require a resendPlan.
	formerAttempts []earlierAttempt
	// firstCounts is set for a duplicate whose first attempt is known.
	firstCounts *storedCounts
	// uncertainRowCount is the number of rows of a duplicate that can be missing. See rowIsUncertain.
	uncertainRowCount int
	// localRoute, if set, is another route of the batch that led to the same shard, so that it needed no lookup.
	localRoute *Route
	// claimHolder, if set, is the only leader that may propose the batch. See appendUnlessAtFormerRoute.
	claimHolder *leaderState
	isDerived   bool
	// See limitAnonymousClaims.
	isAnonymous, hasWatermark, closesOrigins bool
	canSetNumbering                          bool          // The cluster version has Header.SetsNumbering.
	faultDuration                            time.Duration // See progress.Delivery.
}

// Digest identifies a payload as it was sent, before any redaction.
type Digest [16]byte

// ComputeDigest returns the Digest of an uncompressed protobuf payload.
func ComputeDigest(payload []byte) Digest {
	return xxh3.Hash128(otlp.GetIdentifyingBytes(payload)).Bytes()
}

// DecodeBatch decodes decompressedData, which is the content of payload.Body, and derives the header and the
// deduplication keys. It sets the tenant, source and signal of payload.Options from metadata.
func DecodeBatch(metadata *Metadata, payload Payload, decompressedData []byte) (*Batch, error) {
	stream := metadata.Stream
	payload.Options.Tenant, payload.Options.Source, payload.Options.Signal = stream.Tenant, stream.Source, stream.Signal
	records, err := otlp.Decode(decompressedData, payload.Options)
	if err != nil {
		return nil, err
	}
	header := &Header{
		Stream:      stream,
		Sequence:    metadata.Sequence,
		ReceiveTime: payload.Options.ReceiveTime,
		Watermark:   metadata.Watermark,
		IsDeclared:  metadata.IsDeclared,
		IsClosed:    metadata.IsClosed,
		IsShared:    metadata.IsShared,
		IndexTime:   max(records.NewestSentTime, batchindex.Untimed),
	}
	sentPayload := payload
	if records.Records.RowCount() == 0 {
		payload.Body = nil
	} else {
		header.Times = records.Times
	}
	batch := &Batch{
		Counts:       getCounts(records),
		records:      records,
		sizeBytes:    int64(records.Records.SizeBytes()),
		payloadBytes: len(decompressedData),
		batchID:      metadata.BatchID,
		deliveryID:   metadata.DeliveryID,
		digest:       payload.SentDigest,
		entry:        entry{header: header, payload: payload},
		sentPayload:  sentPayload,

		isAnonymous: metadata.IsAnonymous, hasWatermark: metadata.IsDeclared, isDerived: metadata.IsDerived,
	}
	if batch.digest == (Digest{}) {
		batch.digest = ComputeDigest(decompressedData)
	}
	batch.deriveKeys(metadata)
	return batch, nil
}

// GetBlock returns a copy of the valid records. It must not be called once the batch is appended or discarded.
func (b *Batch) GetBlock() *block.Block { return b.records.Records.ToBlock() }

// GetTimes returns the range of the valid records.
func (b *Batch) GetTimes() model.TimeRange { return b.entry.header.Times }

// GetOldestTime returns the oldest time of a valid record, or the index time if that is earlier.
func (b *Batch) GetOldestTime() int64 {
	return min(b.entry.header.IndexTime, b.entry.header.getOldestRecordTime())
}

// precedesRetention reports whether the batch has no valid record, and its index record can have expired.
func (b *Batch) precedesRetention() bool {
	header := b.entry.header
	return header.Times.IsEmpty() && header.IndexTime != batchindex.Untimed &&
		header.IndexTime < b.entry.payload.Options.MinTime
}

// HasRecordAtReceiveTime reports whether a record can have lacked a timestamp.
func (b *Batch) HasRecordAtReceiveTime() bool {
	return slices.Contains(b.records.Records.Times, b.entry.header.ReceiveTime)
}

// hasUntimedRow is HasRecordAtReceiveTime, also for an oversized batch.
func (b *Batch) hasUntimedRow() bool {
	receiveTime := b.entry.header.ReceiveTime
	return b.getRowTimes().Contains(receiveTime) && slices.Contains(b.listRowTimes(), receiveTime)
}

func (b *Batch) hasTimedRow() bool {
	return b.records.NewestSentTime > batchindex.Untimed && !b.getRowTimes().IsEmpty()
}

// getRowTimes is GetTimes, also for an oversized batch.
func (b *Batch) getRowTimes() model.TimeRange {
	if b.oversized != nil {
		return b.oversized.times
	}
	return b.GetTimes()
}

// canSkipLostObjects reports whether b can do without a lost index file: a time locates its rows, or it has no
// identity.
func (b *Batch) canSkipLostObjects() bool {
	return b.records.NewestSentTime > batchindex.Untimed || !b.hasUntimedRow() || b.entry.contentKey == batchindex.Key{}
}

// listRowTimes returns the time of each valid record, also of an oversized batch.
func (b *Batch) listRowTimes() []int64 {
	if b.oversized != nil {
		return b.oversized.rowTimes
	}
	return b.records.Records.Times
}

// listServices returns the sorted services of the valid records, or nil for an oversized batch.
func (b *Batch) listServices() []string {
	if b.oversized != nil {
		return nil
	}
	return b.records.Services
}

// selectRows returns the rows of the tenant and signal of b within times.
func (b *Batch) selectRows(times model.TimeRange) catalog.Selector {
	stream := &b.entry.header.Stream
	return catalog.Selector{Tenant: stream.Tenant, Signals: []model.Signal{stream.Signal}, Times: times}
}

// selectEarlierRows returns the rows that an attempt of b can have stored at any time.
func (b *Batch) selectEarlierRows() catalog.Selector {
	selector := b.selectRows(model.AllTime)
	selector.Services = b.listServices()
	return selector
}

// Discard releases the memory of a batch that is not appended.
func (b *Batch) Discard() { b.records.Release() }

// setDelivery completes the header with the delivery time, and with the services or the origins.
func (b *Batch) setDelivery(tick progress.Tick) {
	header := b.entry.header
	header.Delivery = tick
	header.IsAnonymous = b.isAnonymous && header.Sequence != 0
	if b.isDerived {
		return
	}
	if header.DeclaresStream() {
		header.Services = b.records.Services
		return
	}
	// Prometheus sends metadata in requests of its own, which describe no instance.
	if b.entry.payload.Options.Format != otlp.FormatOTLP && b.Counts.SampleCount+b.Counts.HistogramCount == 0 {
		return
	}
	isRemoteWrite := b.entry.payload.Options.Format != otlp.FormatOTLP
	delivery := progress.Delivery{
		ReceiveTime: header.ReceiveTime,
		Tick:        tick,
		MaxTime:     header.ReceiveTime,
		Instance:    header.Stream.Source,
		IsScraped:   !b.isAnonymous && isRemoteWrite,
		IsClosed:    b.closesOrigins,

		FaultDuration: b.faultDuration,
		IsRemoteWrite: isRemoteWrite,
		CollectsFacts: header.Stream.Signal == model.Metrics,
	}
	if IsSharedSource(header.Stream.Source) {
		delivery.Instance, _, _ = strings.Cut(header.Stream.Session, model.SharedSourcePrefix) // See GetSpreadSession.
	} else {
		delivery.Sender = GetSender(header.Stream)
	}
	if b.hasWatermark {
		delivery.MaxTime = min(delivery.MaxTime, header.Watermark)
	}
	header.Origins = progress.Collect(b.records.Records, delivery)
}

// The domains keep the hashes of different kinds of record apart. The values affect the keys stored on disk.
const (
	domainSequence = iota
	domainOpaqueID
	domainContent
	domainStream
	domainDelivery
	domainCount
)

func (b *Batch) deriveKeys(metadata *Metadata) {
	header := b.entry.header
	var scratch [256]byte
	switch {
	case header.Sequence != 0:
		b.entry.contentKey = b.hashContentKey(header.Stream)
	case b.batchID != "":
		b.entry.contentKey = b.hashContentKey(header.Stream)
		if !metadata.IsAnonymous { // Only the IDs of one sender can conflict.
			identity := appendStreamKey(append(scratch[:0], domainOpaqueID), &header.Stream)
			b.entry.idKey = hashRecordKey(wire.AppendBytes(identity, b.batchID))
		}
	default:
		b.entry.contentKey = b.hashContentKey(header.Stream)
		if header.Times.IsEmpty() || !b.records.IsUnique(b.entry.payload.Options.Format) {
			// Under other limits, the rejected records can have made an earlier attempt unique.
			if b.hasProvisionalKey = b.Counts.RejectedCount > 0; !b.hasProvisionalKey {
				b.dropProvisionalKey()
			}
		}
		return
	}
	// An exact retry of a heartbeat repeats its watermark, so heartbeats need not accumulate in the untimed files.
	if header.IndexTime == batchindex.Untimed && header.IsDeclared {
		header.IndexTime = max(header.Watermark, batchindex.Untimed)
	}
}

// dropProvisionalKey makes b a batch that is stored each time. Only a repeated forwarding finds it.
func (b *Batch) dropProvisionalKey() {
	b.entry.contentKey, b.hasProvisionalKey = batchindex.Key{}, false
	if header := b.entry.header; !header.Times.IsEmpty() {
		var scratch [256]byte
		identity := appendStreamKey(append(scratch[:0], domainDelivery), new(getSourceKey(header.Stream)))
		b.entry.idKey = hashRecordKey(binary.AppendUvarint(identity, b.deliveryID))
	}
}

// getSourceKey returns the scope of the batch IDs that are not sequence numbers.
func getSourceKey(stream model.StreamKey) model.StreamKey {
	stream.Session = ""
	return stream
}

// hashContentKey returns the key that the ID and the payload of the batch have in stream.
func (b *Batch) hashContentKey(stream model.StreamKey) batchindex.Key {
	var scratch [256]byte
	var identity []byte
	switch source, sequence := getSourceKey(stream), b.entry.header.Sequence; {
	case sequence != 0:
		identity = binary.AppendUvarint(appendStreamKey(append(scratch[:0], domainSequence), &stream), sequence)
	case b.batchID != "":
		identity = wire.AppendBytes(appendStreamKey(append(scratch[:0], domainOpaqueID), &source), b.batchID)
	default:
		identity = appendStreamKey(append(scratch[:0], domainContent), &source)
	}
	return hashRecordKey(append(identity, b.digest[:]...))
}

func hashStreamKey(stream model.StreamKey) batchindex.Key {
	return hashRecordKey(appendStreamKey([]byte{domainStream}, &stream))
}

func hashRecordKey(identity []byte) batchindex.Key {
	hash := xxh3.Hash128(identity).Bytes()
	return batchindex.Key(hash[:batchindex.KeyBytes])
}
