package consensus

import "sync"

const (
	maxInboxBytes = 128 << 20
	// inboxReserveFactor keeps room for heartbeats and responses: an envelope needs this many times its size free.
	inboxReserveFactor = 16
)

// inbox is the tasks that other goroutines hand to the loop or to an applier.
type inbox struct {
	wakeup chan struct{}
	spare  []func() // Storage for tasks. Only runTasks uses it.

	mutex        sync.Mutex
	tasks        []func()
	messageBytes int
}

func (i *inbox) wake() {
	select {
	case i.wakeup <- struct{}{}:
	default:
	}
}

// postLazily queues task without a wakeup. The loop runs it at most one tick later.
func (i *inbox) postLazily(task func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.tasks = append(i.tasks, task)
}

func (i *inbox) post(task func()) {
	i.postLazily(task)
	i.wake()
}

// postMessages is postLazily for a task that retains sizeBytes of messages. It drops the task if the inbox is full.
func (i *inbox) postMessages(task func(), sizeBytes int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.messageBytes+min(sizeBytes*inboxReserveFactor, maxInboxBytes/2) < maxInboxBytes {
		i.tasks, i.messageBytes = append(i.tasks, task), i.messageBytes+sizeBytes
	}
}

// runTasks runs the tasks that were queued before the call. Calls must not overlap.
func (i *inbox) runTasks() {
	i.mutex.Lock()
	tasks := i.tasks
	i.tasks, i.messageBytes = i.spare, 0
	i.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	i.spare = tasks[:0]
}
