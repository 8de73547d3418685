package ruler

import (
	"context"
	"errors"
	"net/url"
	"sync"
)

// postQueue orders the requests of one Delivery to one Alertmanager. Each has all alerts of the Delivery, so a newer
// one replaces the one that waits.
type postQueue struct {
	sender *alertSender
	target *url.URL

	mutex     sync.Mutex
	waiting   func() // Nil if there is none.
	isRunning bool
}

// postQueues has one queue for each Alertmanager. It is for one goroutine.
type postQueues []*postQueue

func (s *alertSender) newQueues() (queues postQueues) {
	for _, target := range s.targets {
		queues = append(queues, &postQueue{sender: s, target: target})
	}
	return queues
}

// postAlerts returns nil as soon as one Alertmanager has received all of alerts, or if none is configured. The other
// requests continue, also after ctx has ended, within postTimeout for each batch.
func (q postQueues) postAlerts(ctx context.Context, alerts []postedAlert) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	results, postContext := make(chan error, len(q)), context.WithoutCancel(ctx)
	for _, queue := range q {
		queue.addRequest(func() { results <- queue.sender.postBatches(postContext, queue.target, alerts) })
	}
	for range q {
		select {
		case result := <-results:
			if result == nil {
				return nil
			}
			err = errors.Join(err, result)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func (q *postQueue) addRequest(send func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRunning {
		q.waiting = send
		return
	}
	q.isRunning = true
	go func() {
		for ; send != nil; send = q.takeRequest() {
			send()
		}
	}()
}

// takeRequest returns nil if none waits. Its caller must then end.
func (q *postQueue) takeRequest() (send func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	send, q.waiting, q.isRunning = q.waiting, nil, q.waiting != nil
	return send
}
