package coverage

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	silenceTimeout = 2 * time.Minute
	lagThreshold   = 20 * time.Second
	// cadenceTolerance is the multiple of its usual cadence for which an estimated stream can be idle.
	cadenceTolerance = 2
	// spreadTolerance is the multiple of the spread of its intervals that is added. With random arrivals, twice the
	// cadence alone is exceeded 7% of the time.
	spreadTolerance = 4
	// maxSpreadTolerance bounds that sum, so that irregular intervals do not hide a longer delay.
	maxSpreadTolerance = 30 * time.Second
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

// Stream is the progress of a stream, in the form of the HTTP API.
type Stream struct {
	Source           string       `json:"source"`
	Session          string       `json:"session"`
	Signal           model.Signal `json:"signal"`
	Services         []string     `json:"services"`
	Sequence         uint64       `json:"sequence"`
	Watermark        *model.Time  `json:"watermark"` // Nil if the stream has neither declared one nor sent a record.
	WatermarkKind    string       `json:"watermark_kind"`
	NewestRecordTime *model.Time  `json:"newest_record_time"` // Nil if the stream has no records.
	State            State        `json:"state"`
	LateRecords      uint64       `json:"late_records"`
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
	return (f.Source == "" || stream.Key.Source == f.Source) &&
		(len(f.Signals) == 0 || slices.Contains(f.Signals, stream.Key.Signal)) &&
		(f.Service == "" || stream.FindService(f.Service) != nil)
}

// ListStreams returns the streams of the snapshot's tenant, sorted by source, session and signal.
func (s *Service) ListStreams(ctx context.Context, snapshot catalog.Snapshot, filter Filter) ([]Stream, error) {
	epoch := snapshot.Epoch
	var positions []model.LogPosition
	for index, cut := range epoch.Cuts {
		if id := model.ShardID(index); filter.Source == "" || id == shard.LocateSource(snapshot.Tenant, filter.Source, len(epoch.Cuts)) {
			positions = append(positions, model.LogPosition{Shard: id, Index: cut})
		}
	}
	views, err := s.getViews(ctx, snapshot.Tenant, epoch.Number, positions)
	if err != nil {
		return nil, err
	}
	type match struct {
		stream     *shard.Stream
		reportedAt int64
	}
	var matches []match
	for index, view := range views {
		shardStart := len(matches)
		for _, stream := range skipThrough(view.streams, filter.After) {
			if filter.Limit > 0 && len(matches)-shardStart == filter.Limit {
				break
			}
			if filter.matches(stream) {
				matches = append(matches, match{stream, epoch.ReportedAt[positions[index].Shard]})
			}
		}
	}
	slices.SortStableFunc(matches, func(a, b match) int { return shard.CompareStreams(a.stream, b.stream) })
	if filter.Limit > 0 {
		matches = matches[:min(len(matches), filter.Limit)]
	}
	streams := make([]Stream, len(matches))
	for index, match := range matches {
		streams[index] = describeStream(match.stream, epoch.SealedAt, match.reportedAt)
	}
	return streams, nil
}

func skipThrough(streams []*shard.Stream, after *model.StreamKey) []*shard.Stream {
	if after == nil || len(streams) == 0 {
		return streams
	}
	key := *after
	key.Tenant = streams[0].Key.Tenant
	index, found := slices.BinarySearchFunc(streams, key, func(stream *shard.Stream, key model.StreamKey) int {
		return shard.CompareStreamKeys(stream.Key, key)
	})
	if found {
		index++
	}
	return streams[index:]
}

func describeStream(stream *shard.Stream, sealedAt, reportedAt int64) Stream {
	description := Stream{
		Source: stream.Key.Source, Session: stream.Key.Session, Signal: stream.Key.Signal, Services: make([]string, len(stream.Services)),
		Sequence: stream.Sequence, WatermarkKind: "estimated", State: judgeState(stream, sealedAt, reportedAt), LateRecords: stream.LateCount,
	}
	for index, service := range stream.Services {
		description.Services[index] = service.Name
	}
	if stream.IsDeclared {
		description.WatermarkKind = "declared"
	}
	if stream.IsDeclared || stream.Watermark != 0 {
		description.Watermark = new(model.Time(stream.Watermark))
	}
	if stream.NewestRecordTime != 0 {
		description.NewestRecordTime = new(model.Time(stream.NewestRecordTime))
	}
	return description
}

// judgeState measures silence only up to the shard's last report, because later batches can exist unreported.
func judgeState(stream *shard.Stream, sealedAt, reportedAt int64) State {
	tolerance := getIdleTolerance(stream)
	switch {
	case stream.IsClosed:
		return StateClosed
	case min(sealedAt, reportedAt)-stream.ReceiveTime >= int64(max(silenceTimeout, tolerance)):
		return StateStale
	case sealedAt-stream.Watermark > int64(max(lagThreshold, tolerance)):
		return StateLagging
	default:
		return StateCurrent
	}
}

// getIdleTolerance returns the time for which the absence of newer records is normal. The bound keeps two backfills
// that are days apart from passing as a cadence.
func getIdleTolerance(stream *shard.Stream) time.Duration {
	if stream.IsDeclared {
		return 0
	}
	var tolerance time.Duration
	for _, cadence := range stream.ListCadences() {
		regular := cadenceTolerance * cadence.Usual
		tolerance = max(tolerance, regular, min(regular+spreadTolerance*(cadence.Usual-cadence.Shortest), maxSpreadTolerance))
	}
	return min(tolerance, expiryTime)
}
