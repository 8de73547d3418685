package summary

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/semconv"
)

// The series of redundant Prometheus servers, the replicas, differ only in a replica label and form one stream. A point
// counts unless a preferred replica has one within its window: the time since the previous point of its own replica, at
// most maxReplicaIntervalNanos, plus replicaDelayNanos. An increase starts at the last point that counts, so a failover
// neither loses nor repeats any of it.

const (
	maxReplicaIntervalNanos = int64(time.Minute)
	// replicaDelayNanos exceeds the time for which Prometheus batches samples, so a healthy pair causes no disorder.
	replicaDelayNanos     = int64(10 * time.Second)
	replicaJitterNanos    = replicaDelayNanos / 2
	maxReplicaWindowNanos = maxReplicaIntervalNanos + replicaDelayNanos

	// MaxDependencyNanos is the greatest time between a point and a cell that depends on it.
	MaxDependencyNanos = LookbackNanos + maxReplicaWindowNanos
)

// ReplicaState describes the points of one replica of a stream. It is stored on disk.
type ReplicaState struct {
	_ struct{} `cbor:",toarray"`

	Rank                      uint64 // The hash of the replica's name. A lower one is preferred.
	NewestNanos, CountedNanos int64  // Of its newest point, and of the newest one that counts.
	// From RunStartNanos on, the times between its points are within replicaJitterNanos of RunIntervalNanos.
	RunStartNanos, RunIntervalNanos int64
}

// addReplicaPoint reports whether the point of a replica at timeNanos counts. It records disorder only if the order in
// which the replicas' points arrive can change which of them count.
func (s *Streams) addReplicaPoint(streamID, rank uint64, timeNanos int64) (isCounted bool) {
	replicas, windowNanos := s.Replicas[streamID], maxReplicaWindowNanos
	index := slices.IndexFunc(replicas, func(state ReplicaState) bool { return state.Rank == rank })
	switch {
	case index < 0:
		index, replicas = len(replicas), append(replicas,
			ReplicaState{Rank: rank, NewestNanos: timeNanos, CountedNanos: math.MinInt64, RunStartNanos: timeNanos})
		if s.Replicas == nil {
			s.Replicas = map[uint64][]ReplicaState{}
		}
		s.Replicas[streamID] = replicas
	case timeNanos < replicas[index].NewestNanos:
		s.addReplicaDisorder(timeNanos)
		return false
	case timeNanos == replicas[index].NewestNanos:
		return timeNanos == replicas[index].CountedNanos
	default:
		windowNanos = min(replicas[index].advanceTo(timeNanos), maxReplicaIntervalNanos) + replicaDelayNanos
	}
	isCovered, isUncertain := false, false
	for _, other := range replicas {
		switch {
		case other.Rank > rank:
			isUncertain = isUncertain || other.CountedNanos >= timeNanos
		case other.Rank == rank:
		case other.NewestNanos <= timeNanos:
			isCovered = isCovered || other.NewestNanos > timeNanos-windowNanos
		case other.RunStartNanos <= timeNanos && other.RunIntervalNanos+replicaJitterNanos <= windowNanos:
			isCovered = true
		default:
			isUncertain = true
		}
	}
	if isUncertain {
		s.addReplicaDisorder(timeNanos)
	}
	if !isCovered {
		replicas[index].CountedNanos = timeNanos
	}
	return !isCovered
}

// advanceTo adds a point after the newest one, and returns the time between them.
func (r *ReplicaState) advanceTo(timeNanos int64) (intervalNanos int64) {
	intervalNanos = timeNanos - r.NewestNanos
	if max(intervalNanos-r.RunIntervalNanos, r.RunIntervalNanos-intervalNanos) > replicaJitterNanos {
		r.RunStartNanos, r.RunIntervalNanos = r.NewestNanos, intervalNanos
	}
	r.NewestNanos = timeNanos
	return intervalNanos
}

// addReplicaDisorder is addDisorder for a point that can change which later ones count.
func (s *Streams) addReplicaDisorder(timeNanos int64) {
	s.addDisorder(timeNanos)
	s.addDisorder(timeNanos + maxReplicaWindowNanos)
}

// hashReplicaKey returns the hash of the key of a metric without its replica labels, and that of those labels, which
// is 0 if it has none.
func hashReplicaKey(key []byte) (sharedHash, rank uint64) {
	start := bytes.LastIndexByte(key, levelSeparator[0]) + 1
	sharedHash = xxh3.Hash(key[:start])
	for remaining := key[start:]; len(remaining) > 0; {
		name, rest, _ := bytes.Cut(remaining, []byte(fieldSeparator))
		_, rest, _ = bytes.Cut(rest, []byte(fieldSeparator))
		if label := remaining[:len(remaining)-len(rest)]; semconv.IsReplicaLabel(name) {
			rank = xxh3.HashSeed(label, rank) | 1
		} else {
			sharedHash = xxh3.HashSeed(label, sharedHash)
		}
		remaining = rest
	}
	return sharedHash, rank
}

// replicaPoint is a point of a series with a replica label.
type replicaPoint struct {
	listedPoint
	streamID, rank uint64
	instrument     semconv.Instrument
	cellIndex      int // In Combiner.replicaCells.
}

// computeReplicaCells sets c.replicaCells to what each point of a series with a replica label adds to its cell, in the
// order of keys and times.
func (c *Combiner) computeReplicaCells(streams *Streams) error {
	c.replicaPoints, c.replicaCells, c.usedReplicaCellCount = c.replicaPoints[:0], c.replicaCells[:0], 0
	if streams.CountsEachReplica || !bytes.Contains(c.set.keys, []byte(semconv.ReplicaLabelInfix)) {
		return nil
	}
	for key, rows := range c.set.groupByKey {
		sharedHash, rank := hashReplicaKey(key)
		if rank == 0 {
			continue
		}
		header, _, err := c.readPoints(rows)
		if err != nil {
			return err
		}
		for _, current := range c.points {
			c.replicaPoints = append(c.replicaPoints, replicaPoint{
				current, sharedHash ^ c.contexts[current.contextIndex].processHash, rank,
				semconv.Instrument(header & instrumentMask), len(c.replicaPoints),
			})
		}
	}
	slices.SortFunc(c.replicaPoints, func(a, b replicaPoint) int {
		return cmp.Or(cmp.Compare(a.timeNanos, b.timeNanos), cmp.Compare(a.rank, b.rank), a.cellIndex-b.cellIndex)
	})
	c.replicaCells = append(c.replicaCells, make([]MetricCell, len(c.replicaPoints))...)
	for _, current := range c.replicaPoints {
		c.replicaCells[current.cellIndex].addReplicaPoint(current, &c.contexts[current.contextIndex], streams)
	}
	return nil
}

func (c *MetricCell) addReplicaPoint(addedPoint replicaPoint, export *exportState, streams *Streams) {
	if export.kind != deltaPoint {
		export.streamIndex = streams.findState(addedPoint.streamID, export.streamIndex)
		state, oldestNanos := &streams.states[export.streamIndex], addedPoint.timeNanos
		isCounted := streams.addReplicaPoint(addedPoint.streamID, addedPoint.rank, addedPoint.timeNanos)
		if export.kind == gaugePoint { // The state only keeps the stream from being forgotten.
			state.timeNanos, state.generation = max(state.timeNanos, addedPoint.timeNanos), streams.generation
		} else if isCounted {
			oldestNanos = max(addedPoint.timeNanos-LookbackNanos, state.timeNanos)
		}
		if oldestNanos-maxReplicaWindowNanos < streams.HorizonNanos {
			streams.addDisorder(addedPoint.timeNanos)
		}
		if !isCounted {
			return
		}
	}
	c.addPoint(addedPoint.streamPoint, export, addedPoint.instrument, addedPoint.streamID^export.argument, streams)
}
