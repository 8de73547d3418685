package rpc

import "github.com/epochstore/epochstore/internal/model"

// Backlog is the frames that were queued for one connection at some time. The zero value is empty.
type Backlog struct {
	connection *connection
	endOffset  int64
}

// GetBacklog returns the requests and messages that are queued for a peer on lane.
func (t *Transport) GetBacklog(to model.Peer, lane Lane) Backlog {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	client := t.clients[connectionKey{to, lane}]
	if client == nil {
		return Backlog{}
	}
	return Backlog{connection: client.connection, endOffset: client.totalQueuedBytes.Load()}
}

// GetUnsentBytes returns how much of b the socket has not yet accepted. It never increases.
func (b Backlog) GetUnsentBytes() int64 {
	if b.connection == nil {
		return 0
	}
	return max(b.endOffset-b.connection.totalWrittenBytes.Load(), 0)
}
