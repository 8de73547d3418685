package coverage

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// State is the condition of a stream at the seal of an epoch.
type State string

// The states, in descending precedence.
const (
	StateClosed  State = "closed"
	StateStale   State = "stale"
	StateLagging State = "lagging"
	StateCurrent State = "current"
)

// Stream is the progress of a stream.
type Stream struct {
	Source           string
	Session          string
	Signal           model.Signal
	Services         []string
	Sequence         uint64
	Watermark        *model.Time // Nil if the stream has neither declared one nor sent a record.
	WatermarkKind    string
	NewestRecordTime *model.Time // Nil if the stream has no records.
	State            State
	LateRecords      uint64
}

// Filter selects streams. An empty field selects all.
type Filter struct {
	Service string
	Source  string
	Signals []model.Signal
	After   *model.StreamKey // Selects the streams that sort after this source, session and signal.
	Limit   int
}

func (f *Filter) matches(stream *shard.Stream) bool {
	key := stream.Key
	key.Tenant = ""
	return (f.After == nil || shard.CompareStreamKeys(key, *f.After) > 0) &&
		(len(f.Signals) == 0 || slices.Contains(f.Signals, stream.Key.Signal)) &&
		(f.Service == "" || stream.FindService(f.Service) != nil)
}

// ListStreams returns the streams of the snapshot's tenant, sorted by source, session and signal.
func (s *Service) ListStreams(ctx context.Context, snapshot catalog.Snapshot, filter Filter) ([]Stream, error) {
	if filter.Source != "" {
		// A source that declares watermarks is not spread, so its listing needs no other shard.
		streams, err := s.listStreamsOfShards(ctx, snapshot, filter, s.listHomeShards(snapshot, filter.Source))
		isDeclared := func(stream Stream) bool { return stream.WatermarkKind == getWatermarkKind(true) }
		if err != nil || slices.ContainsFunc(streams, isDeclared) {
			return streams, err
		}
	}
	ids := make([]model.ShardID, len(snapshot.Epoch.Cuts))
	for index := range ids {
		ids[index] = model.ShardID(index)
	}
	return s.listStreamsOfShards(ctx, snapshot, filter, ids)
}

// listHomeShards returns the shards that can have the unspread streams of a source under snapshot.
func (s *Service) listHomeShards(snapshot catalog.Snapshot, source string) []model.ShardID {
	state := s.options.Catalog.State()
	return slices.DeleteFunc(state.ListOwners(shard.LocateSource(state, snapshot.Tenant, source).Hash),
		func(id model.ShardID) bool { return int(id) >= len(snapshot.Epoch.Cuts) })
}

func (s *Service) listStreamsOfShards(
	ctx context.Context, snapshot catalog.Snapshot, filter Filter, ids []model.ShardID,
) ([]Stream, error) {
	epoch, pages := snapshot.Epoch, make([][]Stream, len(ids))
	err := admission.ForEach(ctx, len(ids), len(ids), func(ctx context.Context, index int) error {
		id := ids[index]
		table, err := s.getTable(ctx, epoch.Number, model.LogPosition{Shard: id, Index: epoch.Cuts[id]})
		if err == nil {
			pages[index] = filter.selectStreams(table, snapshot, epoch.ReportedAt[id])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	streams := append([]Stream{}, slices.Concat(pages...)...)
	slices.SortStableFunc(streams, func(a, b Stream) int { return shard.CompareStreamKeys(a.GetKey(), b.GetKey()) })
	// During a split, a stream can be in both the parent and the child.
	streams = slices.CompactFunc(streams, func(a, b Stream) bool { return a.GetKey() == b.GetKey() })
	return streams[:min(len(streams), cmp.Or(filter.Limit, len(streams)))], nil
}

// GetKey returns the key of the stream, without the tenant.
func (s *Stream) GetKey() model.StreamKey {
	return model.StreamKey{Source: s.Source, Session: s.Session, Signal: s.Signal}
}

func (f *Filter) selectStreams(table *shard.Table, snapshot catalog.Snapshot, reportedAt int64) (page []Stream) {
	shardClock, commonClock := newClockAt(snapshot, reportedAt), newClock(snapshot).Reported
	var selectedStreams []*shard.Stream
	for key, stream := range table.Streams {
		if key.Tenant == snapshot.Tenant && (f.Source == "" || key.Source == f.Source) {
			selectedStreams = append(selectedStreams, stream)
		}
	}
	slices.SortFunc(selectedStreams, shard.CompareStreams)
	for streams := range groupBySource(selectedStreams) {
		sessions := make([]declaration, len(streams))
		for index, stream := range streams {
			sessions[index] = streams.getDeclaration(stream)
		}
		for index, stream := range streams {
			if !f.matches(stream) {
				continue
			}
			description := describeStream(stream)
			description.State = classifyStream(stream, sessions[index].applySuccessors(sessions), &shardClock, snapshot.Epoch.SealedAt)
			if stream.IsShared &&
				description.Watermark != nil { // Another shard can lack earlier batches of its senders.
				*description.Watermark = min(*description.Watermark, model.Time(commonClock.Time))
			}
			page = append(page, description)
			if len(page) == f.Limit {
				return page
			}
		}
	}
	return page
}

func describeStream(stream *shard.Stream) Stream {
	description := Stream{
		Source: stream.Key.Source, Session: stream.Key.Session, Signal: stream.Key.Signal,
		Services: make([]string, len(stream.Services)), Sequence: stream.Sequence,
		WatermarkKind: getWatermarkKind(stream.IsDeclared), LateRecords: stream.LateCount,
	}
	for index, service := range stream.Services {
		description.Services[index] = service.Name
	}
	if stream.IsDeclared || stream.Watermark != 0 {
		description.Watermark = new(model.Time(stream.Watermark))
	}
	if stream.NewestRecordTime != 0 {
		description.NewestRecordTime = new(model.Time(stream.NewestRecordTime))
	}
	return description
}

// classifyStream measures silence only up to now, the shard's last report, because later batches can exist unreported.
func classifyStream(stream *shard.Stream, state declaration, now *epochClock, sealedAt int64) State {
	status := now.classifyDeclaration(&state)
	isStale := status.isOverdue && now.Reported.getAge(status.activeTime) >= LatenessBound
	if !stream.IsDeclared && status.isOpen() {
		joinedProgress := progress.New(stream.Watermark, stream.ReceiveTime, stream.Delivery)
		for run := range stream.Origins.RunsAfter(0) {
			for origin := range run.Origins() {
				joinedProgress.Join(&origin.Progress)
			}
		}
		// This FirstDelivery keeps joinedProgress from counting as a backfill.
		joinedProgress.IsClosed, joinedProgress.IsStale, joinedProgress.FirstDelivery = false, false, math.MinInt32
		status = now.Reported.classifyOrigin(stream.Key.Signal, &joinedProgress, true)
		isStale = status.state == stateUnaccounted
	}
	switch {
	case status.state == stateEnded || status.endTime != 0:
		return StateClosed
	case isStale:
		return StateStale
	case status.state == stateLagging || sealedAt-now.Reported.Time > int64(shard.MaxTimelyDelay):
		return StateLagging
	default:
		return StateCurrent
	}
}
