package coverage

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// expiryTime is the distance from its last watermark at which a silent source stops counting.
	expiryTime = 15 * time.Minute
	// signalGraceTime is the progress on other signals after which a source is no longer expected on a signal.
	signalGraceTime = 2 * time.Minute
)

// SourceProgress is the time up to which a source has delivered one signal.
type SourceProgress struct {
	Source    string
	Watermark int64 // Unix nanoseconds.
}

// Coverage is the completeness of a window for one service and signal.
type Coverage struct {
	Service  string
	Signal   model.Signal
	Complete bool
	// CoveredThrough is the window's end if Complete. Otherwise it is the lowest watermark of Lagging, or without
	// any the oldest last report of a shard. It can precede the window.
	CoveredThrough int64
	// Lagging has every source that keeps the window incomplete, sorted by name. It can be empty for an incomplete
	// window, if a shard has not reported since the window's end.
	Lagging []SourceProgress
	// Ended has the sources whose streams were closed or superseded with a watermark inside the window, sorted by name.
	Ended []SourceProgress
}

// GetWindowCoverage returns the coverage of window for each signal that each of services has ever sent, sorted by
// service and signal. Empty services selects every service of the tenant.
func (s *Service) GetWindowCoverage(
	ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
) ([]Coverage, error) {
	views, err := s.getViews(ctx, snapshot, "")
	if err != nil {
		return nil, err
	}
	return computeCoverage(views, snapshot.Epoch, services, window), nil
}

func computeCoverage(views []tenantView, epoch *catalog.Epoch, services []string, window model.TimeRange) []Coverage {
	checks := map[string]*serviceCheck{}
	addShard := func(service string, shardID int, index *serviceIndex) {
		check := checks[service]
		if check == nil {
			check = &serviceCheck{service: service, window: window}
			checks[service] = check
		}
		check.signals |= index.signals
		check.shards = append(check.shards, shardSources{shardID, index.sources})
	}
	services = slices.Compact(slices.Sorted(slices.Values(services)))
	oldestReport := int64(math.MaxInt64)
	for shardID, view := range views {
		oldestReport = min(oldestReport, epoch.ReportedAt[shardID])
		if len(services) == 0 {
			for service, index := range view.services {
				addShard(service, shardID, index)
			}
		}
		for _, service := range services {
			if index := view.services[service]; index != nil {
				addShard(service, shardID, index)
			}
		}
	}
	var result []Coverage
	for _, service := range slices.Sorted(maps.Keys(checks)) {
		check := checks[service]
		for _, entry := range check.shards {
			check.addSources(&views[entry.shardID], entry.sources, epoch.ReportedAt[entry.shardID])
		}
		result = check.appendCoverage(result, oldestReport)
	}
	return result
}

type shardSources struct {
	shardID int
	sources []sourceRange
}

// serviceCheck accumulates the coverage of one service.
type serviceCheck struct {
	service string
	window  model.TimeRange
	signals signalSet
	shards  []shardSources
	lagging [model.SignalCount][]SourceProgress
	ended   [model.SignalCount][]SourceProgress
	shared  [model.SignalCount][]streamProgress
}

// streamProgress is what the completeness rules need of one stream.
type streamProgress struct {
	SourceProgress
	signal         model.Signal
	carriesService bool
	firstTime      int64 // Of the service, if carriesService.
	hasEnded       bool
	isDeclared     bool
	idleTolerance  time.Duration
}

func (c *serviceCheck) getProgress(stream *shard.Stream) streamProgress {
	progress := streamProgress{
		SourceProgress: SourceProgress{stream.Key.Source, stream.Watermark}, signal: stream.Key.Signal, isDeclared: stream.IsDeclared,
	}
	if service := stream.FindService(c.service); service != nil {
		progress.carriesService, progress.firstTime = true, service.FirstTime
		if stream.IsShared {
			progress.Watermark = service.Watermark
		}
	}
	if progress.Watermark < c.window.End {
		progress.idleTolerance = getIdleTolerance(stream)
	}
	return progress
}

func (c *serviceCheck) addSources(view *tenantView, sources []sourceRange, reportedAt int64) {
	for _, source := range sources {
		switch streams := view.streams[source.start:source.end]; {
		case source.isShared:
			c.addSharedSource(streams)
		case c.signals&^source.signals != 0 || slices.Min(view.watermarks[source.start:source.end]) < c.window.End:
			c.addSource(streams, reportedAt)
		}
	}
}

func (c *serviceCheck) addSource(source source, reportedAt int64) {
	streams := make([]streamProgress, 0, 2*model.SignalCount)
	for _, stream := range source {
		progress := c.getProgress(stream)
		progress.hasEnded = source.hasEnded(stream, reportedAt)
		streams = append(streams, progress)
	}
	c.checkSource(streams)
}

func (c *serviceCheck) addSharedSource(source source) {
	for _, stream := range source {
		if progress := c.getProgress(stream); progress.carriesService {
			c.shared[progress.signal] = append(c.shared[progress.signal], progress)
		}
	}
}

// checkSharedSources treats the tenant's shared sources as one, because each holds arbitrary batches of the same senders.
func (c *serviceCheck) checkSharedSources() {
	var streams []streamProgress
	for _, parts := range c.shared {
		if len(parts) == 0 {
			continue
		}
		merged := slices.MaxFunc(parts, func(a, b streamProgress) int { return cmp.Compare(a.Watermark, b.Watermark) })
		for _, part := range parts {
			merged.firstTime = min(merged.firstTime, part.firstTime)
			// One of N shards sees N times the senders' interval. The newest batches of two shards show the interval itself.
			if interval := time.Duration(merged.Watermark - part.Watermark); interval >= time.Second {
				merged.idleTolerance = min(cmp.Or(merged.idleTolerance, expiryTime), cadenceTolerance*min(interval, expiryTime))
			}
		}
		streams = append(streams, merged)
	}
	if len(streams) > 0 {
		c.checkSource(streams)
	}
}

// checkSource applies the completeness rules to the streams of one source.
func (c *serviceCheck) checkSource(streams []streamProgress) {
	var newestWatermark int64
	firstTime, isOpen := int64(math.MaxInt64), false
	for _, stream := range streams {
		newestWatermark = max(newestWatermark, stream.Watermark)
		if stream.carriesService {
			firstTime, isOpen = min(firstTime, stream.firstTime), isOpen || !stream.hasEnded
		}
	}
	if firstTime >= c.window.End || c.hasExpired(max(newestWatermark, firstTime)) {
		return
	}
	isNew := isOpen && newestWatermark-firstTime < int64(signalGraceTime)
	for _, signal := range model.Signals {
		if !c.checkSignal(streams, signal, newestWatermark) && isNew {
			c.expectSignal(streams, signal, firstTime)
		}
	}
}

func (c *serviceCheck) hasExpired(watermark int64) bool {
	return c.window.Start > watermark && c.window.Start-watermark > int64(expiryTime)
}

// checkSignal reports whether any stream of the signal has carried the service.
func (c *serviceCheck) checkSignal(streams []streamProgress, signal model.Signal, newestWatermark int64) (isCarried bool) {
	var lagging, ended *SourceProgress
	isContinued := false // A session of the source goes on past the window.
	for index := range streams {
		stream := &streams[index]
		if stream.signal != signal || !stream.carriesService {
			continue
		}
		isCarried = true
		isIdle := time.Duration(newestWatermark-stream.Watermark) <= stream.idleTolerance
		switch {
		case stream.firstTime >= c.window.End:
		case stream.Watermark >= c.window.End:
			isContinued = true
		case stream.hasEnded:
			if ended == nil || stream.Watermark > ended.Watermark {
				ended = &stream.SourceProgress
			}
		case isIdle && newestWatermark >= c.window.End:
			isContinued = true
		case !stream.isDeclared && c.hasExpired(stream.Watermark):
		case lagging == nil || stream.Watermark < lagging.Watermark:
			lagging = &stream.SourceProgress
		}
	}
	if lagging != nil {
		c.lagging[signal] = append(c.lagging[signal], *lagging)
	} else if ended != nil && !isContinued && c.window.Contains(ended.Watermark) {
		c.ended[signal] = append(c.ended[signal], *ended)
	}
	return isCarried
}

// expectSignal records a new source as lagging on a signal that it has not sent, unless heartbeats cover the window.
func (c *serviceCheck) expectSignal(streams []streamProgress, signal model.Signal, firstTime int64) {
	progress := SourceProgress{Source: streams[0].Source, Watermark: firstTime}
	for _, stream := range streams {
		if stream.signal != signal {
			continue
		}
		if stream.hasEnded || stream.Watermark >= c.window.End {
			return
		}
		progress.Watermark = max(progress.Watermark, stream.Watermark)
	}
	c.lagging[signal] = append(c.lagging[signal], progress)
}

func (c *serviceCheck) appendCoverage(result []Coverage, oldestReport int64) []Coverage {
	c.checkSharedSources()
	compareSources := func(a, b SourceProgress) int { return cmp.Compare(a.Source, b.Source) }
	for _, signal := range model.Signals {
		if !c.signals.contains(signal) {
			continue
		}
		coverage := Coverage{
			Service: c.service, Signal: signal, CoveredThrough: min(c.window.End, oldestReport), Lagging: c.lagging[signal], Ended: c.ended[signal],
		}
		slices.SortStableFunc(coverage.Lagging, compareSources)
		slices.SortStableFunc(coverage.Ended, compareSources)
		coverage.Complete = len(coverage.Lagging) == 0 && oldestReport >= c.window.End
		if len(coverage.Lagging) > 0 {
			lowest := slices.MinFunc(coverage.Lagging, func(a, b SourceProgress) int { return cmp.Compare(a.Watermark, b.Watermark) })
			coverage.CoveredThrough = lowest.Watermark
		}
		result = append(result, coverage)
	}
	return result
}
