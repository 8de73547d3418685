package simulation

import "container/heap"

// event is an action at a time. index is its position in the eventQueue, or -1.
type event struct {
	time   float64
	action func()
	index  int
}

type eventQueue []*event

func (q eventQueue) Len() int                  { return len(q) }
func (q eventQueue) Less(left, right int) bool { return q[left].time < q[right].time }

func (q eventQueue) Swap(left, right int) {
	q[left], q[right] = q[right], q[left]
	q[left].index, q[right].index = left, right
}

func (q *eventQueue) Push(element any) {
	element.(*event).index = len(*q)
	*q = append(*q, element.(*event))
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q, last.index = (*q)[:len(*q)-1], -1
	return last
}

// scheduler runs actions in the order of their simulated times.
type scheduler struct {
	now    float64
	events eventQueue
}

func (s *scheduler) scheduleAfter(delay float64, action func()) *event {
	scheduledEvent := &event{time: s.now + delay, action: action}
	heap.Push(&s.events, scheduledEvent)
	return scheduledEvent
}

// scheduleEvery runs action at times.Start, and then after each interval until times.End.
func (s *scheduler) scheduleEvery(times Interval, interval float64, action func()) {
	if times.Start < times.End {
		s.scheduleAfter(times.Start-s.now, func() {
			action()
			s.scheduleEvery(Interval{times.Start + interval, times.End}, interval, action)
		})
	}
}

func (s *scheduler) cancelEvent(e *event) {
	if e.index >= 0 {
		heap.Remove(&s.events, e.index)
	}
}

func (s *scheduler) runUntil(end float64) {
	for len(s.events) > 0 && s.events[0].time < end {
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.action()
	}
}

// semaphore is a resource with a FIFO queue. A waiter returns false if it no longer needs the resource.
type semaphore struct {
	capacity, usedCount int
	waiters             []func() bool
}

func (s *semaphore) acquire(waiter func() bool) {
	if s.usedCount >= s.capacity {
		s.waiters = append(s.waiters, waiter)
		return
	}
	if s.usedCount++; !waiter() {
		s.usedCount--
	}
}

func (s *semaphore) release() {
	for s.usedCount--; s.usedCount < s.capacity && len(s.waiters) > 0; {
		waiter := s.waiters[0]
		s.waiters = s.waiters[1:]
		s.acquire(waiter)
	}
}
