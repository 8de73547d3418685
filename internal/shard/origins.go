package shard

import (
	"iter"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// RunList is an immutable list of runs by descending log index. Nil is empty. A batch only prepends its run, so a
// replica parses the origins once per flush.
type RunList struct {
	index uint64
	run   progress.Run
	next  *RunList
}

func (l *RunList) prepend(index uint64, run progress.Run) *RunList {
	if len(run) == 0 {
		return l
	}
	return &RunList{index, run, l}
}

// GetIndex returns the log index of the newest run. l must not be empty.
func (l *RunList) GetIndex() uint64 { return l.index }

// RunsAfter iterates over runs that contain all progress that was added after a log index.
func (l *RunList) RunsAfter(index uint64) iter.Seq[progress.Run] {
	return func(yield func(progress.Run) bool) {
		for element := l; element != nil && element.index > index; element = element.next {
			if !yield(element.run) {
				return
			}
		}
	}
}

// merge returns an equivalent list of at most one run.
func (l *RunList) merge() *RunList {
	if l == nil || l.next == nil {
		return l
	}
	return newRunList(l.index, slices.Concat(slices.Collect(progress.JoinRuns(l.RunsAfter(0)))...))
}

func newRunList(index uint64, run progress.Run) *RunList { return (*RunList)(nil).prepend(index, run) }

// filter returns one run of the joined origins for which update returns true. update can modify them.
func (l *RunList) filter(update func(*progress.Origin) bool) progress.Run {
	var origin progress.Origin
	var filteredRuns []progress.Run
	for run := range progress.JoinRuns(l.RunsAfter(0)) {
		builder := progress.NewBuilder()
		for origin = range run.Origins() {
			if update(&origin) {
				builder.Add(&origin)
			}
		}
		filteredRuns = append(filteredRuns, builder.Finish())
	}
	return slices.Concat(filteredRuns...)
}

func (l *RunList) trimThrough(index uint64) *RunList {
	if l == nil || l.index <= index {
		return nil
	}
	return l.next.trimThrough(index).prepend(l.index, l.run)
}

// addOrigins adds the origins of a batch that addBatch has applied.
func (s *Stream) addOrigins(header *Header) {
	run := header.Origins
	if len(run) > 0 && len(header.Services) > 0 && !s.IsShared { // Only a header from before 0.3.0 has both.
		run = s.buildSourceOrigins()
	}
	s.Origins = s.Origins.prepend(header.Index, run)
	if s.IsDeclared || s.IsClosed {
		s.closeOrigins(s.IsDeclared)
	}
}

// closeOrigins can leave the relayed origins to the reader, which knows whether another sender carries them too.
func (s *Stream) closeOrigins(includesRelayed bool) {
	if s.IsShared || s.Origins == nil {
		return
	}
	s.Origins = newRunList(s.LastIndex, s.Origins.filter(func(origin *progress.Origin) bool {
		host := origin.Instance[:origin.HostLength]
		origin.IsClosed = origin.IsClosed || includesRelayed || len(host) == 0 || string(host) == s.Key.Source
		return true
	}))
}

// replaceOrigins replaces each list of t, which no reader may have yet. stream is nil for one of t.Transferred.
func (t *Table) replaceOrigins(replace func(tenant string, stream *Stream, origins *RunList) *RunList) {
	for key, stream := range t.Streams {
		if stream.Origins == nil {
			continue
		}
		if origins := replace(key.Tenant, stream, stream.Origins); origins != stream.Origins {
			updatedStream := *stream
			updatedStream.Origins, t.Streams[key] = origins, &updatedStream
		}
	}
	for key, origins := range t.Transferred {
		t.Transferred[key] = replace(key.Tenant, nil, origins)
		if t.Transferred[key] == nil {
			delete(t.Transferred, key)
		}
	}
}

// measure returns the size of all runs, and that of the oldest.
func (l *RunList) measure() (totalBytes, oldestBytes int) {
	for run := range l.RunsAfter(0) {
		totalBytes, oldestBytes = totalBytes+len(run), len(run)
	}
	return totalBytes, oldestBytes
}

// GetTransferredBytes returns the size of t.Transferred.
func (t *Table) GetTransferredBytes() (sizeBytes int) {
	for _, origins := range t.Transferred {
		listBytes, _ := origins.measure()
		sizeBytes += listBytes
	}
	return sizeBytes
}

// Compact merges each list of t that has doubled since its last merge, and returns t. No reader may have t yet.
func (t *Table) Compact() *Table {
	t.replaceOrigins(func(_ string, _ *Stream, origins *RunList) *RunList {
		if totalBytes, oldestBytes := origins.measure(); totalBytes < 2*oldestBytes {
			return origins
		}
		return origins.merge()
	})
	return t
}

// buildSourceOrigins returns the origins of a stream of one source in a format that had no instances. Its tables had
// one watermark for all services, so its batches must advance them all for the replicas to agree.
func (s *Stream) buildSourceOrigins() progress.Run {
	builder := progress.NewBuilder()
	for _, service := range s.Services {
		builder.Add(newSourceOrigin(s.Key, false, service.Name, service.FirstTime, s.Watermark))
	}
	return builder.Finish()
}

// newSourceOrigin returns the origin of a service in a format that had no instances.
func newSourceOrigin(
	stream model.StreamKey,
	isShared bool,
	service string,
	firstTime, watermark int64,
) *progress.Origin {
	origin := &progress.Origin{Service: []byte(service), Progress: progress.New(watermark, min(firstTime, watermark), 0)}
	origin.AddRecord(max(min(firstTime, watermark), 0), false)
	origin.AssumeNoPause()
	if !isShared {
		origin.Instance, origin.HostLength = []byte(stream.Source), len(stream.Source)
	}
	return origin
}
