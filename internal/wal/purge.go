package wal

import (
	"context"
	"slices"
	"time"
)

const purgePollInterval = 20 * time.Millisecond

// Purge returns once no file has a byte that was appended before the call. The log continues in a new file, and removes
// the earlier ones instead of reusing them. The owner must Release the segments before Status.PurgeEnd meanwhile.
func (l *Log) Purge(ctx context.Context) error {
	l.mutex.Lock()
	l.reserveHeaderLocked()
	l.pending.isPurged = true
	position := l.pending.position
	l.mutex.Unlock()
	l.Flush()
	ticker := time.NewTicker(purgePollInterval)
	defer ticker.Stop()
	for {
		end := l.GetStatus().PurgeEnd
		names, err := l.options.FileSystem.ListFiles()
		if err != nil {
			return err
		}
		if end > position && !slices.ContainsFunc(names, func(name string) bool { return isSegmentBefore(name, end) }) {
			return l.options.FileSystem.SyncDirectory()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
	}
}

func isSegmentBefore(name string, end Position) bool {
	start, isSegment := parseSegmentName(name)
	return isSegment && start < end
}
