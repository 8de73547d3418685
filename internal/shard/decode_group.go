package shard

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxGroupDecodeDuration is the time after which each request of a group decodes its own batch, so that a slow one
	// delays no other.
	maxGroupDecodeDuration = 5 * time.Millisecond
	// groupProposalDelay is the time in which the requests of a group wake and propose their batches.
	groupProposalDelay = time.Millisecond
)

// decodeGroups decodes the batches of each groupCommitInterval on one goroutine, a signal at a time. A small batch
// alone finds the code and the tables of the decoders outside the processor's caches. It is safe for concurrent use.
type decodeGroups struct {
	mutex sync.Mutex
	open  *decodeGroup // Nil if no batch waits.
}

type decodeGroup struct {
	tasks [model.SignalCount][]func()
	done  chan struct{}
}

// runInGroup calls decode once and waits for it. If no group is open, it opens one that runs after delay.
func (g *decodeGroups) runInGroup(signal model.Signal, delay time.Duration, decode func()) {
	task := sync.OnceFunc(decode)
	g.mutex.Lock()
	if g.open == nil {
		g.open = &decodeGroup{done: make(chan struct{})}
		time.AfterFunc(delay, g.runOpenGroup)
	}
	group := g.open
	group.tasks[signal] = append(group.tasks[signal], task)
	g.mutex.Unlock()
	<-group.done
	task()
}

func (g *decodeGroups) runOpenGroup() {
	g.mutex.Lock()
	group := g.open
	g.open = nil
	g.mutex.Unlock()
	timeout := time.AfterFunc(maxGroupDecodeDuration, func() { close(group.done) })
	for _, tasks := range group.tasks {
		for _, task := range tasks {
			task()
		}
	}
	if timeout.Stop() {
		close(group.done)
	}
}

// DecodeInGroup returns the result of decode, which is a batch of stream for Append. It delays the call if the batch
// can join a group commit.
func (m *Manager) DecodeInGroup(
	shard model.ShardID, stream model.StreamKey, receiveTime int64, decode func() (*Batch, error),
) (batch *Batch, err error) {
	var delay time.Duration
	if m.isSlowStream(shard, stream, receiveTime) {
		delay = m.groupCommit.computeDelay(time.Now())
	}
	if delay == 0 {
		return decode()
	}
	m.decodeGroups.runInGroup(stream.Signal, delay, func() {
		defer admission.RecoverPanic(&err)
		batch, err = decode()
	})
	if err == nil {
		batch.proposalDelay = groupProposalDelay
	}
	return batch, err
}

// isSlowStream reports whether the last batch of stream precedes receiveTime by minGroupedStreamInterval.
func (m *Manager) isSlowStream(shard model.ShardID, key model.StreamKey, receiveTime int64) bool {
	r, err := m.getReplica(shard, model.CodeNotLeader)
	if err != nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stream := r.table.Streams[key]
	return stream != nil && receiveTime-stream.ReceiveTime >= int64(minGroupedStreamInterval)
}
