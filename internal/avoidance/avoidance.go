// Package avoidance has a node's one list of the peers that its requests avoid, because of what its own calls have
// observed. catalog.Node.GetPenalty adds what the whole cluster knows.
package avoidance

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// Penalty orders the nodes that can serve a request. The lowest is the best.
type Penalty uint8

// The penalties.
const (
	None     Penalty = iota
	Slow             // Its reads take far longer than other nodes'. It loses only to an equivalent replica.
	Failing          // A read has failed, which can be due to one copy.
	Degraded         // The catalog has marked it, or a write to its disk has timed out.
	// Unreachable means that the node is down or has not answered a call.
	Unreachable
)

// DefaultDuration outlasts the time that the catalog takes to mark a dead node as down.
const DefaultDuration = 3 * time.Second

// List is safe for concurrent use. The zero value avoids no node.
type List struct {
	mutex      sync.Mutex
	deadlines  map[model.NodeID][Unreachable + 1]time.Time // By Penalty.
	reads      readLatencies
	loads      map[model.NodeID]float64
	shedShares map[model.NodeID]ShedShare
}

// Avoid gives a node at least penalty for duration.
func (l *List) Avoid(node model.NodeID, penalty Penalty, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.avoidLocked(node, penalty, duration)
}

func (l *List) avoidLocked(node model.NodeID, penalty Penalty, duration time.Duration) {
	if l.deadlines == nil {
		l.deadlines = map[model.NodeID][Unreachable + 1]time.Time{}
	}
	deadlines := l.deadlines[node]
	deadlines[penalty] = time.Now().Add(duration)
	l.deadlines[node] = deadlines
}

// GetPenalty returns the highest penalty of a node that has not expired.
func (l *List) GetPenalty(node model.NodeID) Penalty {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if deadlines, exists := l.deadlines[node]; exists {
		for penalty, now := Unreachable, time.Now(); penalty > None; penalty-- {
			if now.Before(deadlines[penalty]) {
				return penalty
			}
		}
		delete(l.deadlines, node)
	}
	return None
}

// RecordRead adds the latency of a call of method, and gives Slow to the nodes that are outliers for some method.
func (l *List) RecordRead(node model.NodeID, method string, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reads.addCall(node, method, latency)
	if time.Since(l.reads.startedAt) >= comparisonInterval {
		for _, slowNode := range l.reads.listSlowNodes() {
			l.avoidLocked(slowNode, Slow, DefaultDuration)
		}
		l.reads = readLatencies{}
	}
}
