package coverage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// expiryTime is the distance from its last watermark at which a silent source stops counting.
	expiryTime = 15 * time.Minute
	// minSendingTime separates a source that keeps sending old records from the backfill of one that no longer exists.
	minSendingTime = 30 * time.Second
	// signalGraceTime is the progress on other signals after which a source is no longer expected on a signal.
	signalGraceTime = 2 * time.Minute
)

// serviceCheck applies the completeness rules to the sources of one service.
type serviceCheck struct {
	service string
	window  model.TimeRange
	findings
}

// streamProgress is what the completeness rules need of one stream.
type streamProgress struct {
	SourceProgress
	signal         model.Signal
	carriesService bool
	firstTime      int64 // Of the service, if carriesService.
	hasEnded       bool
	isSending      bool // It declares watermarks, has sent for minSendingTime, and is not silent.
	isDeclared     bool
	idleTolerance  time.Duration
}

func (c *serviceCheck) getProgress(stream *shard.Stream) streamProgress {
	progress := streamProgress{
		SourceProgress: SourceProgress{Source: stream.Key.Source, Watermark: stream.Watermark}, signal: stream.Key.Signal, isDeclared: stream.IsDeclared,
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

func isSilent(stream *shard.Stream, reportedAt int64) bool {
	return reportedAt-stream.ReceiveTime >= int64(silenceTimeout)
}

// hasEnded reports whether a stream of the source is closed, or belongs to a superseded session that is silent.
func (s source) hasEnded(stream *shard.Stream, reportedAt int64) bool {
	if stream.IsClosed {
		return true
	}
	return isSilent(stream, reportedAt) && slices.ContainsFunc(s, func(other *shard.Stream) bool {
		return other.Key.Session != stream.Key.Session && other.FirstIndex > stream.FirstIndex
	})
}

// coveredTimes describes windows to which a source adds no finding.
type coveredTimes struct {
	through int64 // The lowest watermark.
	// afterClosed extends from past the watermarks of the closed streams to the lowest of the open ones.
	afterClosed model.TimeRange
}

func (c *coveredTimes) contains(window model.TimeRange) bool {
	return window.End <= c.through || (window.Start >= c.afterClosed.Start && window.End <= c.afterClosed.End)
}

// getCoveredTimes returns the coveredTimes of the source for the windows of service.
func (s source) getCoveredTimes(service string) coveredTimes {
	var signals signalSet
	var newest int64
	covered := coveredTimes{math.MaxInt64, model.AllTime}
	for _, stream := range s {
		signals, covered.through, newest = signals|1<<stream.Key.Signal, min(covered.through, stream.Watermark), max(newest, stream.Watermark)
		if stream.IsClosed {
			covered.afterClosed.Start = max(covered.afterClosed.Start, min(stream.Watermark, math.MaxInt64-1)+1)
		} else {
			covered.afterClosed.End = min(covered.afterClosed.End, stream.Watermark)
		}
	}
	isPastGraceTime := func(stream *shard.Stream) bool {
		progress := stream.FindService(service)
		return progress != nil && newest-progress.FirstTime >= int64(signalGraceTime)
	}
	if s[0].IsShared || (signals != allSignals && !slices.ContainsFunc(s, isPastGraceTime)) {
		return coveredTimes{math.MinInt64, model.TimeRange{Start: math.MaxInt64, End: math.MinInt64}}
	}
	return covered
}

// addSources adds the findings of one shard.
func (c *serviceCheck) addSources(view *tenantView, service serviceIndex, reportedAt int64) {
	c.signals |= service.signals
	for index := service.start; index < service.end; index++ {
		if view.covered[index].contains(c.window) {
			continue
		}
		if source := view.getSource(index); source[0].IsShared {
			c.addSharedSource(source)
		} else {
			c.addSource(source, reportedAt)
		}
	}
}

func (c *serviceCheck) addSource(source source, reportedAt int64) {
	streams := make([]streamProgress, 0, 2*model.SignalCount)
	for _, stream := range source {
		progress := c.getProgress(stream)
		progress.hasEnded = source.hasEnded(stream, reportedAt)
		progress.isSending = stream.IsDeclared && !stream.IsClosed && !isSilent(stream, reportedAt) &&
			stream.ReceiveTime-stream.FirstReceiveTime >= int64(minSendingTime)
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
		merged := slices.MaxFunc(parts, func(a, b streamProgress) int {
			return cmp.Or(cmp.Compare(a.Watermark, b.Watermark), cmp.Compare(b.Source, a.Source))
		})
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
	firstTime, isOpen, isSending := int64(math.MaxInt64), false, false
	for _, stream := range streams {
		newestWatermark, isSending = max(newestWatermark, stream.Watermark), isSending || stream.isSending
		if stream.carriesService {
			firstTime, isOpen = min(firstTime, stream.firstTime), isOpen || !stream.hasEnded
		}
	}
	if firstTime >= c.window.End || (!isSending && c.hasExpired(max(newestWatermark, firstTime))) {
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

// appendCoverage appends the coverage of each signal, once the check has the findings of all shards.
func (c *serviceCheck) appendCoverage(result []Coverage, oldestReport int64) []Coverage {
	c.checkSharedSources()
	compareSources := func(a, b SourceProgress) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Watermark, b.Watermark))
	}
	for _, signal := range model.Signals {
		if !c.signals.contains(signal) {
			continue
		}
		coverage := Coverage{
			Service: c.service, Signal: signal, CoveredThrough: min(c.window.End, oldestReport), Lagging: c.lagging[signal], Ended: c.ended[signal],
		}
		slices.SortFunc(coverage.Lagging, compareSources)
		slices.SortFunc(coverage.Ended, compareSources)
		coverage.Complete = len(coverage.Lagging) == 0 && oldestReport >= c.window.End
		if len(coverage.Lagging) > 0 {
			lowest := slices.MinFunc(coverage.Lagging, func(a, b SourceProgress) int { return cmp.Compare(a.Watermark, b.Watermark) })
			coverage.CoveredThrough = lowest.Watermark
		}
		coverage.DeliveredThrough, coverage.CoveredWithoutSilent = coverage.CoveredThrough, coverage.CoveredThrough
		coverage.LaggingCount, coverage.EndedCount = len(coverage.Lagging), len(coverage.Ended)
		if !coverage.Complete {
			coverage.Status = StatusLagging
		}
		result = append(result, coverage)
	}
	return result
}
