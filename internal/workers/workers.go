// Package workers runs short tasks on reused goroutines, which do not have to grow their stacks again.
package workers

import (
	"context"
	"sync"
	"sync/atomic"
)

const maxIdleCount = 16

// Pool never queues a task: it starts a goroutine if none is idle. It is safe for concurrent use.
type Pool struct {
	stopped    <-chan struct{}
	tasks      chan func()
	idleCount  atomic.Int32
	goroutines sync.WaitGroup
}

// NewPool returns a Pool whose idle goroutines exit when ctx ends.
func NewPool(ctx context.Context) *Pool { return &Pool{stopped: ctx.Done(), tasks: make(chan func())} }

// Go runs task concurrently.
func (p *Pool) Go(task func()) {
	select {
	case p.tasks <- task:
	default:
		p.goroutines.Go(func() {
			for next := task; next != nil; next = p.waitForTask() {
				next()
			}
		})
	}
}

// waitForTask returns nil if the goroutine must exit.
func (p *Pool) waitForTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleCount {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.stopped:
		return nil
	}
}

// Wait returns once the context and all tasks have ended. It must follow the last call of Go.
func (p *Pool) Wait() { p.goroutines.Wait() }
