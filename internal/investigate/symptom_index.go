package investigate

import (
	"context"
	"math"
	"slices"
	"unsafe"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// The symptom index is the screen of each service on timelines that many requests share, and that the owners of the
// rollups examine ahead of those. It only dismisses services: any other is screened on the timeline of the request.

// indexEntry is what the index keeps besides the findings of a service, which have no symptoms.
type indexEntry struct {
	suspectEnd int64 // See detect.Findings.FindSuspectEnd.
	isClear    bool  // The service has degradation that is going on, and beyond chance in any scope.
	// suspectPeers and isUneventful are those of the findings.
	suspectPeers []detect.SuspectPeer
	isUneventful bool
	// signals has a bit for each signal with records in the baseline, and in the current window.
	signals     [2]uint8
	activeTimes segment.TimeSet // The cells with a record.
	peers       []summary.Peer
}

// getSizeBytes accepts nil.
func (e *indexEntry) getSizeBytes() int {
	if e == nil {
		return 0
	}
	sizeBytes := int(unsafe.Sizeof(*e)) + cap(e.activeTimes)*int(unsafe.Sizeof(model.TimeRange{}))
	for _, peer := range e.peers {
		sizeBytes += int(unsafe.Sizeof(peer)) + len(peer.Name)
	}
	return sizeBytes
}

var indexExamination = examination{"index", reader.examineForIndex}

func (r reader) examineForIndex(ctx context.Context, task servicesTask) ([]findingsEntry, error) {
	timeline := task.Layout.buildTimeline()
	timeline.HasSupersetBaseline = !timeline.IsOpen
	entries, err := mapRollups(ctx, r, task, detailTables, func(rollups *summary.Summary) findingsEntry {
		findings := r.screenService(timeline, task, rollups)
		entry := &indexEntry{
			isUneventful: findings.IsUneventful, suspectEnd: findings.FindSuspectEnd(timeline),
			suspectPeers: findings.SuspectPeers, peers: findings.Peers,
		}
		for window, counts := range [...]detect.RecordCounts{findings.BaselineRecords, findings.CurrentRecords} {
			for signal, count := range counts {
				entry.signals[window] |= uint8(min(count, 1)) << signal
			}
		}
		for cell, times := range timeline.Cells {
			switch last := len(entry.activeTimes) - 1; {
			case rollups.Activity[cell] == summary.ActivityCell{}:
			case last >= 0 && entry.activeTimes[last].End == times.Start:
				entry.activeTimes[last].End = times.End
			default:
				entry.activeTimes = append(entry.activeTimes, times)
			}
		}
		if score := findings.ComputeScore(timeline, detect.ClearEvidence); score > 1 && entry.suspectEnd == math.MaxInt64 {
			entry.isClear, findings.MinScore = true, score
		}
		findings.Score, findings.Symptoms = 0, nil
		return findingsEntry{service: rollups.Service, findings: findings.Encode(), index: entry}
	})
	return slices.DeleteFunc(entries, func(entry findingsEntry) bool { return len(entry.index.activeTimes) == 0 }), err
}

// lookUpIndex is indexExamination.loadEntries on layout, but takes a service from the entries of its partition if those
// are cached. A service without records has no entry.
func (r reader) lookUpIndex(ctx context.Context, task servicesTask, layout cellLayout) ([][]findingsEntry, error) {
	task = servicesTask{Services: task.Services, Partitions: task.Partitions, Layout: layout}
	task.isReadOnce = layout.getBounds().End <= r.snapshot.Epoch.SealedAt-minute || !layout.IsOpen
	if len(task.Services) == 0 {
		return indexExamination.loadEntries(ctx, r, task)
	}
	keys, err := indexExamination.listKeys(ctx, r, task)
	lists := make([][]findingsEntry, len(keys))
	var missingIndexes []int
	task.Services = nil
	for index, key := range keys {
		key.service = ""
		if entries, isCached := r.findings.Get(key); !isCached {
			missingIndexes, task.Services = append(missingIndexes, index), append(task.Services, keys[index].service)
		} else if entry := findEntry(entries, keys[index].service); entry != nil {
			lists[index] = []findingsEntry{*entry}
		}
	}
	if err != nil || len(missingIndexes) == 0 {
		return lists, err
	}
	computedLists, err := indexExamination.loadEntries(ctx, r, task)
	for position, entries := range computedLists {
		lists[missingIndexes[position]] = entries
	}
	return lists, err
}

// dismissServices divides the services of task into the encoded findings of those that the index decides,
// and the names of the others.
func (r reader) dismissServices(ctx context.Context, task servicesTask) (dismissed [][]byte, suspects []string, _ error) {
	lists := make([][][]findingsEntry, len(task.IndexLayouts))
	err := admission.ForEach(ctx, len(lists), len(lists), func(ctx context.Context, index int) (err error) {
		lists[index], err = r.lookUpIndex(ctx, task, task.IndexLayouts[index])
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	windows, isOpen := task.Layout.getWindows(), task.IndexLayouts[len(lists)-1].IsOpen
	if len(task.Partitions) > 0 && len(lists) > 1 {
		r.indexDemand.record(r.snapshot, task.IndexLayouts[1].getWindows())
	}
	for index, recentEntries := range lists[0] {
		wholeEntries := lists[len(lists)-1][index]
		dismissed = slices.Grow(dismissed, len(recentEntries)*(len(lists[0])-index))
		for _, recent := range recentEntries {
			var whole *findingsEntry
			for ; whole == nil && len(wholeEntries) > 0 && wholeEntries[0].service <= recent.service; wholeEntries = wholeEntries[1:] {
				if wholeEntries[0].service == recent.service {
					whole = &wholeEntries[0]
				} else {
					suspects = append(suspects, wholeEntries[0].service)
				}
			}
			switch {
			case whole != nil && whole.index.isClear && recent.index.isClear && len(task.Partitions) > 0 &&
				whole.index.activeTimes.Overlaps(windows.baseline):
				dismissed = append(dismissed, recent.findings) // Its MinScore selects it for the details.
			case whole == nil || !canDismiss(recent.index, whole.index, windows, isOpen):
				suspects = append(suspects, recent.service)
			case isOpen:
				dismissed = append(dismissed, recent.mergeFindings(whole.index))
			default:
				dismissed = append(dismissed, whole.mergeFindings(recent.index))
			}
		}
		for _, whole := range wholeEntries {
			suspects = append(suspects, whole.service)
		}
	}
	return dismissed, suspects, nil
}

// mergeFindings returns the encoded findings of e, with the signs in another entry of the service.
func (e *findingsEntry) mergeFindings(other *indexEntry) []byte {
	if other == e.index || len(other.suspectPeers) == 0 && (other.isUneventful || !e.index.isUneventful) {
		return e.findings
	} else if len(other.suspectPeers) == 0 {
		return detect.ClearUneventful(e.findings)
	}
	var findings detect.Findings
	_ = findings.UnmarshalBinary(e.findings) // This process has encoded them.
	findings.SuspectPeers = slices.Compact(slices.SortedFunc(slices.Values(append(findings.SuspectPeers, other.suspectPeers...)), detect.CompareSuspectPeers))
	findings.IsUneventful = false
	return findings.Encode()
}

// canDismiss reports whether a service has no sign of a change in its entries of the first and the last of
// selectIndexLayouts, has the same signals throughout, and has records in windows.
func canDismiss(recent, whole *indexEntry, windows windowPair, isWholeOpen bool) bool {
	signals := recent.signals
	if !isWholeOpen {
		signals = whole.signals
		if slices.ContainsFunc(recent.peers, func(peer summary.Peer) bool { return !slices.Contains(whole.peers, peer) }) {
			return false
		}
	}
	return max(recent.suspectEnd, whole.suspectEnd) <= windows.current.Start &&
		signals == [...]uint8{recent.signals[1], recent.signals[1]} && recent.activeTimes.Overlaps(windows.current) &&
		(windows.baseline.IsEmpty() || whole.activeTimes.Overlaps(windows.baseline))
}

// layOutRecentCells returns the timeline of a fleet-wide request without windows, if its data ends at endNanos.
func layOutRecentCells(endNanos, retainedFrom int64) cellLayout {
	windows := windowPair{current: model.TimeRange{Start: endNanos - defaultCurrentNanos, End: endNanos}, retainedFrom: retainedFrom}
	return healthPrecision.layOutCells(windows.extendToMinute())
}

// selectIndexLayouts returns the timelines of the index that contain layout, or none for unusual windows.
// The first has the last 5 minutes. A second, whose edges are far coarser, compares the rest of the
// current window with the hours of the baseline, or reaches as far back as layout does.
func selectIndexLayouts(layout cellLayout, sealedAt, retainedFrom int64) []cellLayout {
	windows := layout.getWindows()
	if !layout.IsOpen && (windows.baseline.End-windows.baseline.Start < minute || windows.baseline.End > windows.current.Start) {
		return nil
	}
	end := roundPastEnd(min(windows.current.End, ceilTime(sealedAt, summary.BucketNanos)), sealedAt)
	recent := layOutRecentCells(end, retainedFrom)
	compared := comparison{lengthNanos: minComparedNanos}
	for compared.getCurrent(end).Start > windows.current.Start {
		compared.lengthNanos *= 2
	}
	if retainedFrom > getHistoryLimit(compared.getCurrent(end).Start) {
		return nil
	}
	if hours := extendBaseline(windows.baseline); !layout.IsOpen && hours.Start >= retainedFrom {
		if hours.End = min(hours.End, model.FloorTime(compared.getCurrent(end).Start, 5*minute)); hours.End >= windows.baseline.End {
			compared.baseline = hours
		}
	}
	if compared.baseline.IsEmpty() && windows.current.Start >= recent.getWindows().current.Start &&
		layout.getBounds().Start >= recent.getBounds().Start {
		return []cellLayout{recent}
	}
	whole := compared.layOutCells(end, retainedFrom)
	if whole.getBounds().Start > layout.getBounds().Start {
		return nil
	}
	return []cellLayout{recent, whole}
}

// shortSupersetNanos is the length up to which a window of a comparison has cells of a minute.
const shortSupersetNanos = 25 * minute

// extendBaseline returns a superset of baseline that many requests share. Its cells are no longer than baseline, which
// must last for a minute, and can be the only healthy time in the superset.
func extendBaseline(baseline model.TimeRange) model.TimeRange {
	const cellNanos = 5 * minute // Of an hour.
	if baseline.End-baseline.Start >= cellNanos {
		return summary.AlignTimes(baseline, hour)
	}
	start := model.FloorTime(baseline.Start, shortSupersetNanos-cellNanos)
	return model.TimeRange{Start: start, End: start + shortSupersetNanos}
}

// minComparedNanos contains the usual current windows.
const minComparedNanos = 16 * minute

// comparison is the second timeline of selectIndexLayouts, without its end.
type comparison struct {
	baseline    model.TimeRange // Empty for an open timeline.
	lengthNanos int64           // Of the current window.
}

// getCurrent returns a window that ends 30 to 150 s before endNanos, so that few records arrive in it after a request.
func (c comparison) getCurrent(endNanos int64) model.TimeRange {
	endNanos = model.FloorTime(endNanos-minute/2, 2*minute)
	return model.TimeRange{Start: endNanos - c.lengthNanos, End: endNanos}
}

func (c comparison) layOutCells(endNanos, retainedFrom int64) cellLayout {
	cells := precision{shortSupersetNanos / minute, weekPrecision.lookback, true}
	return cells.layOutCells(windowPair{current: c.getCurrent(endNanos), baseline: c.baseline, retainedFrom: retainedFrom})
}

// roundPastEnd rounds endNanos up to a minute or half of one, if the records until then have usually arrived.
func roundPastEnd(endNanos, sealedAt int64) int64 {
	const usualDelayNanos = 4 * exportDelayNanos
	for _, stepNanos := range [...]int64{minute, minute / 2} {
		if roundedEnd := ceilTime(endNanos, stepNanos); roundedEnd <= sealedAt-usualDelayNanos {
			return roundedEnd
		}
	}
	return endNanos
}

func ceilTime(timeNanos, stepNanos int64) int64 { return -model.FloorTime(-timeNanos, stepNanos) }
