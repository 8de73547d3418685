package node

import (
	"context"
	"maps"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
)

const (
	logPurgeInterval = time.Minute
	// maxIdleLogBytes is a segment. A log that grows by more in logPurgeInterval soon overwrites its earlier files.
	maxIdleLogBytes = 64 << 20
)

// idleLogPurger removes expired rows from a log, whose files keep flushed entries until they are overwritten.
type idleLogPurger struct {
	listExpiredTimes func() map[string]catalog.SignalTimes
	getLogBytes      func() int64
	hasFreeSpace     func() bool // A purge starts a new file, and gives up the spare ones.
	purgeLog         func(context.Context) error

	purgedTimes map[string]catalog.SignalTimes
	logBytes    int64 // At the previous call of purgeIfDue.
}

func (p *idleLogPurger) purgeIfDue(ctx context.Context) error {
	expiredTimes, previousBytes := p.listExpiredTimes(), p.logBytes
	p.logBytes = p.getLogBytes()
	if maps.Equal(expiredTimes, p.purgedTimes) || p.logBytes-previousBytes > maxIdleLogBytes || !p.hasFreeSpace() {
		return nil
	}
	err := p.purgeLog(ctx)
	if err == nil {
		p.purgedTimes = expiredTimes
	}
	return err
}

// purgeExpiredEntries runs an idleLogPurger until ctx ends.
func (n *node) purgeExpiredEntries(ctx context.Context) {
	purger := idleLogPurger{
		listExpiredTimes: n.control.State().ListExpiredTimes, getLogBytes: n.host.GetLogBytes, purgeLog: n.host.PurgeLog,
		hasFreeSpace: func() bool {
			usedBytes, capacityBytes := n.store.Disk.GetUsage()
			return usedBytes < capacityBytes
		},
		logBytes: n.host.GetLogBytes(),
	}
	for admission.Sleep(ctx, logPurgeInterval) == nil {
		if err := purger.purgeIfDue(ctx); err != nil && ctx.Err() == nil {
			n.options.Logger.Warn("the expired rows could not be removed from the log", "error", err)
		}
	}
}
