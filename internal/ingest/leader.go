package ingest

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/shard"
)

// maxClockSkew is the time by which a record or a watermark may lie in the future.
const maxClockSkew = time.Hour

// errNoReplicatedClock replaces a permanent rejection by a leader that has restarted and has only its own clock.
var errNoReplicatedClock = model.Errorf(model.CodeUnavailable, "the shard leader has no reliable cluster time yet")

// append decodes and commits a batch, if this node leads its shard.
func (s *Service) append(ctx context.Context, incomingBatch *routedBatch) (Result, error) {
	stream := &incomingBatch.Metadata.Stream
	ctx, ticket := s.options.Admission.StartBatch(ctx, admission.Ingest, stream.Tenant, stream.Signal)
	defer ticket.Finish()
	window, hasSlot := s.getWindow(incomingBatch.Shard), false
	releaseSlot := func() {
		if hasSlot {
			hasSlot = false
			window.queue.Release(stream.Tenant, 1)
		}
	}
	defer releaseSlot()
	releaseMaskers, err := s.acquireMaskers(ctx, incomingBatch)
	if err != nil {
		return Result{}, err
	}
	defer releaseMaskers()
	var batch *shard.Batch
	receipt, err := s.options.Shards.Append(ctx, incomingBatch.getRoute(), func() (_ *shard.Batch, err error) {
		if err := s.waitForClock(ctx, &incomingBatch.Metadata); err != nil {
			return nil, err
		}
		if err := s.confirmRules(ctx, incomingBatch); err != nil {
			return nil, err
		}
		age := s.getBatchAge(incomingBatch.Shard, &incomingBatch.Metadata)
		if err := s.admitOnLeader(ctx, ticket, window, incomingBatch, age); err != nil {
			if incomingBatch.canSpread() {
				s.options.Shards.RecordOverload(incomingBatch.Shard, incomingBatch.Hash)
			}
			return nil, err
		}
		hasSlot = true
		decodeContext := ctx
		if age.isBackfill { // ticket holds its memory.
			decodeContext, _ = s.options.Admission.StartBatch(ctx, admission.Read, stream.Tenant, stream.Signal)
		}
		batch, err = s.decode(decodeContext, ticket, incomingBatch)
		if err == nil {
			batch.BeforeWait = releaseSlot // What the batch waits for can be behind it in the queue.
			batch.IsUrgent = isInternal(stream.Tenant)
		}
		return batch, s.priority.scheduleQueueRetry(stream.Tenant, age, err)
	})
	if err != nil {
		return Result{}, err
	}
	if receipt.CommitLatency > 0 && !isInternal(stream.Tenant) {
		s.observeCommit(incomingBatch.Shard, stream.Tenant, ticket.GetReservedBytes(), receipt)
	}
	records := &batch.Counts
	if !receipt.IsDuplicate {
		s.metrics.countRecords(stream.Signal, records)
	}
	return Result{
		Duplicate: receipt.IsDuplicate, Sequence: receipt.Sequence, Position: receipt.Position,
		RejectedCount: records.RejectedCount, RejectedMessage: records.RejectedMessage,
		SampleCount: records.SampleCount, HistogramCount: records.HistogramCount, ExemplarCount: records.ExemplarCount,
		receipt: receipt, hasSpreadLease: batch.HasSpreadLease,
	}, nil
}

// admitOnLeader returns nil once the batch holds a slot of window.
func (s *Service) admitOnLeader(
	ctx context.Context, ticket *admission.Request, window *congestionWindow, incomingBatch *routedBatch, age batchAge,
) error {
	stream := &incomingBatch.Metadata.Stream
	if age.isLive() {
		s.options.Admission.RecordSenderLag(age.lag)
	}
	if err := checkBackpressure(stream.Tenant, s.options.Shards.GetBacklog(), s.getDiskUsage()); err != nil {
		return err
	}
	if err := checkReplicaDisks(s.options.Catalog, incomingBatch.Shard); err != nil {
		return err
	}
	// The results of rules pass as long as any batch does, so that an overloaded tenant keeps its alerts.
	if !isInternal(stream.Tenant) {
		if current := s.measurePressure(stream.Tenant, window); !incomingBatch.Metadata.IsDerived || current.level >= 1 {
			if err := s.priority.admitBatch(stream.Tenant, age, current); err != nil {
				return err
			}
		}
	}
	// incomingBatch.Body is held twice: as received and as a log entry.
	if err := ticket.Reserve(2*int64(len(incomingBatch.Body)) + requestOverheadBytes); err != nil {
		return err
	}
	return s.priority.scheduleQueueRetry(stream.Tenant, age, window.acquire(ctx, stream.Tenant))
}

func (s *Service) decode(
	ctx context.Context, ticket *admission.Request, incomingBatch *routedBatch,
) (batch *shard.Batch, err error) {
	stream := &incomingBatch.Metadata.Stream
	replicatedTime, isClockKnown := s.options.Catalog.GetRetentionTime(), s.options.Clock.IsKnown()
	payload := shard.Payload{
		Body: incomingBatch.Body, Encoding: incomingBatch.Encoding,
		Options: s.getDecodeOptions(stream, incomingBatch.Format, replicatedTime),
	}
	canReject := isClockKnown && replicatedTime != 0 // After downtime, the catalog's times are old.
	if incomingBatch.Metadata.IsDeclared && incomingBatch.Metadata.Watermark > payload.Options.MaxTime {
		if !canReject {
			return nil, errNoReplicatedClock
		}
		return nil, model.Errorf(model.CodeInvalidArgument,
			"X-Watermark=%s is more than %s after the server time %s; check the sender's clock",
			model.Time(incomingBatch.Metadata.Watermark), maxClockSkew, model.Time(payload.Options.ReceiveTime))
	}
	// A time before retention comes from a wrong clock, or would lose the records, so the leader's replaces it.
	if agentTime := incomingBatch.ReceiveTime; agentTime > payload.Options.MinTime {
		payload.Options.ReceiveTime = min(payload.Options.ReceiveTime, agentTime)
	}
	payload.Options.Reserve, payload.Options.MaxDecodedBytes = ticket.Reserve, s.getMaxDecodedBytes()
	err = s.decompress(ctx, ticket, incomingBatch, nil, func(decompressedData []byte) error {
		identifyingBytes := otlp.GetIdentifyingBytes(decompressedData)
		if err := incomingBatch.verifyRoute(identifyingBytes); err != nil {
			return err
		}
		if incomingBatch.Metadata.IsDeclared && s.options.Catalog.GetShardCount() == 0 &&
			(incomingBatch.FormerSource != "" || incomingBatch.canHaveBeenSpread(identifyingBytes)) {
			return errNoCatalog // waitForClock did not wait, and setRoutes needs the shard count.
		}
		sentBytes := otlp.MeasureSentBytes(decompressedData)
		if err := s.consumeRates(incomingBatch, sentBytes); err != nil {
			return err
		}
		s.metrics.bySignal[stream.Signal].bytes.Add(float64(sentBytes))
		maskedData, err := incomingBatch.maskPayload(ticket, &payload, decompressedData)
		if err != nil {
			return err
		}
		batch, err = s.decodeWithinSeriesLimit(&incomingBatch.Metadata, payload, decompressedData, maskedData)
		if model.HasCode(err, model.CodeTooLarge) {
			batch, err = shard.DecodeOversizedBatch(&incomingBatch.Metadata, payload, maskedData, err)
		}
		if err == nil {
			s.rowRates.charge(stream.Tenant, stream.Signal, batch.Counts.RecordCount)
			s.setRoutes(batch, incomingBatch, identifyingBytes)
			batch.RefusalIfNew = cmp.Or(batch.RefusalIfNew, incomingBatch.checkFirstBatch(decompressedData))
		}
		return err
	})
	if err == nil && (!canReject && batch.Counts.RejectedCount > 0 || s.hasExpired(stream, batch, replicatedTime)) {
		batch.Discard()
		return nil, errNoReplicatedClock
	}
	if err == nil && !s.canDateRecords(stream, payload.Options.ReceiveTime, isClockKnown, replicatedTime) &&
		batch.HasRecordAtReceiveTime() {
		batch.Discard()
		return nil, errNoReplicatedClock
	}
	return batch, err
}

// consumeRates exempts the results of rules, so that a tenant at its limit keeps its alerts.
func (s *Service) consumeRates(batch *routedBatch, payloadBytes int) error {
	if batch.Metadata.IsDerived {
		return nil
	}
	stream := &batch.Metadata.Stream
	if err := s.rowRates.check(stream.Tenant, stream.Signal); err != nil {
		return err
	}
	return s.rates.consume(stream.Tenant, stream.Signal, cmp.Or(batch.JSONBytes, int64(payloadBytes)))
}

// getDecodeOptions takes each bound of the record times from the more permissive of this node's clock and the
// replicated ones, so that a clock jump rejects no valid record. A clock that is known to be fast does not count.
func (s *Service) getDecodeOptions(stream *model.StreamKey, format otlp.Format, replicatedTime int64) otlp.Options {
	tenant, now := s.getTenant(stream.Tenant), time.Now().UnixNano()
	options := otlp.Options{
		Format: format, Version: otlp.GetVersion(s.options.Catalog.GetClusterVersion()),
		ReceiveTime: s.options.Clock.GetTime().UnixNano(), ChecksSignal: true,
		MaxTime: max(s.options.Clock.GetUpperBound(), replicatedTime) + int64(maxClockSkew),
		Limits:  otlp.Limits{MaxAttributeCount: tenant.MaxAttributes, MaxNestingDepth: tenant.MaxNestingDepth},
	}
	if format != otlp.FormatOTLP && options.Version >= otlp.ReplicaLabelVersion {
		options.ReplicaLabel = tenant.ReplicaLabel
	}
	if epoch := s.options.Catalog.GetNewestEpoch(); epoch != nil { // replicatedTime is behind after downtime.
		options.MaxTime = max(options.MaxTime, epoch.SealedAt+int64(maxClockSkew))
	}
	if retention := tenant.SignalRetention.ListPeriods()[stream.Signal]; retention > 0 {
		options.MinTime = max(min(now, replicatedTime)-int64(retention), 0)
	}
	return options
}

// decompress reserves the memory for decoding the batch, waits for a processor, and calls visit with the payload.
// isSufficient is the optional otlp.Decompressor.IsSufficient.
func (s *Service) decompress(
	ctx context.Context, ticket *admission.Request, batch *routedBatch,
	isSufficient func(prefix []byte) bool, visit func(decompressedData []byte) error,
) error {
	const copyCount = 2 // The payload, and its rows or its conversion from JSON.
	estimatedBytes := int64(otlp.EstimateDecompressedSize(batch.Encoding, batch.Body))
	if err := ticket.Reserve(copyCount * estimatedBytes); err != nil {
		return err
	}
	payload := shard.Payload{Body: batch.Body, Encoding: batch.Encoding}
	decompressor := otlp.Decompressor{
		LimitBytes: otlp.MaxPayloadBytes, Reserve: ticket.Reserve, IsSufficient: isSufficient,
	}
	if isInternal(batch.Metadata.Stream.Tenant) { // It has few records, and a request waits for it, so it takes no slot.
		ctx = context.Background()
	}
	return admission.Run(ctx, func(context.Context) error {
		return payload.Decompress(decompressor, func(decompressedData []byte) error {
			if err := ticket.Reserve(copyCount * max(int64(len(decompressedData))-estimatedBytes, 0)); err != nil {
				return err
			}
			return visit(decompressedData)
		})
	})
}

// getMaxDecodedBytes keeps a batch within the memory of all batches. Its memtable, flush and merge each copy it whole.
func (s *Service) getMaxDecodedBytes() int {
	const minLimitBytes = 2 * otlp.MaxPayloadBytes
	return int(max(2*min(s.options.Admission.GetRequestLimit(admission.Ingest), math.MaxInt32/2), minLimitBytes))
}

func (s *Service) getDiskUsage() catalog.DiskUsage {
	if node := s.options.Catalog.GetNode(s.options.Transport.Self().ID); node != nil {
		return node.Disk
	}
	return catalog.DiskUsage{}
}

// checkReplicaDisks keeps the log from filling the followers' disks, which the catalog needs to free their space.
func checkReplicaDisks(state *catalog.State, id model.ShardID) error {
	if placement := state.GetShard(id); placement != nil && placement.LacksDiskSpace(state.GetNode) {
		return model.Errorf(model.CodeUnavailable, "shard=%d has no majority of replicas with free disk space", id)
	}
	return nil
}

// CheckBacklog returns why this node, as a leader, refuses the batches of a tenant that has unflushed ones, or nil.
func (s *Service) CheckBacklog() error {
	backlog, disk := s.options.Shards.GetBacklog(), s.getDiskUsage()
	for tenant := range backlog.BytesByTenant {
		if err := checkBackpressure(tenant, backlog, disk); err != nil {
			return err
		}
		if current := measureMemtablePressure(tenant, backlog); current.level >= typicalPriority && !isInternal(tenant) {
			return current.newRefusal()
		}
	}
	return nil
}

// checkBackpressure refuses the largest writer as the disk fills, and the tenants that have not filled the memtables once
// those are full. See measureMemtablePressure for the others.
func checkBackpressure(tenant string, backlog *shard.Backlog, disk catalog.DiskUsage) error {
	tenantBytes := backlog.BytesByTenant[tenant]
	freeDiskBytes, reserveBytes := disk.CapacityBytes-disk.UsedBytes, disk.GetReserveBytes()
	switch {
	case disk.IsFull():
		return model.Errorf(model.CodeUnavailable, "the shard leader's disk has free_bytes=%d, below reserve_bytes=%d",
			freeDiskBytes, reserveBytes)
	case isInternal(tenant) && !isInternalBacklogFull(backlog):
		return nil
	case isInternal(tenant), backlog.TotalBytes >= backlog.LimitBytes && tenantBytes < backlog.LimitBytes/4:
		return model.Errorf(model.CodeUnavailable, "the shard leader has unflushed_bytes=%d, above limit_bytes=%d",
			backlog.TotalBytes, backlog.LimitBytes)
	case disk.CapacityBytes > 0 && freeDiskBytes < 2*reserveBytes &&
		tenantBytes > backlog.TotalBytes/2 &&
		min(tenantBytes, backlog.TotalBytes-backlog.FlushedBytes) > freeDiskBytes-reserveBytes:
		return model.Errorf(model.CodeRateLimited,
			"tenant=%q has unflushed_bytes=%d, and the shard leader's disk has only free_bytes=%d",
			tenant, tenantBytes, freeDiskBytes)
	default:
		return nil
	}
}

// isInternalBacklogFull lets the internal tenants exceed the limit by a sixteenth, so that investigations can store
// their results while flushes fail.
func isInternalBacklogFull(backlog *shard.Backlog) bool {
	if backlog.TotalBytes < backlog.LimitBytes {
		return false
	}
	var internalBytes int64
	for tenant, sizeBytes := range backlog.BytesByTenant {
		if isInternal(tenant) {
			internalBytes += sizeBytes
		}
	}
	return internalBytes >= backlog.LimitBytes/16
}
