package part

import (
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
)

// maxConcurrentPrefetches keeps a merge from filling the connections that queries share with it.
const maxConcurrentPrefetches = 8

// prefetcher reads the next block of each input of a merge in the background. Most inputs are on other nodes, and a merge
// that waited for each round trip would leave its processor idle. Only the merge's goroutine calls its methods.
type prefetcher struct {
	ctx       context.Context
	cancel    context.CancelFunc
	reads     sync.WaitGroup
	slots     chan struct{}
	usedBytes int64
	maxBytes  int64
}

// prefetchedBlock has chunks or err once done is closed.
type prefetchedBlock struct {
	blockIndex int
	done       chan struct{}
	chunks     [][]byte
	err        error
}

func newPrefetcher(ctx context.Context, maxBytes int64) *prefetcher {
	ctx, cancel := context.WithCancel(admission.DetachSlot(ctx))
	return &prefetcher{ctx: ctx, cancel: cancel, slots: make(chan struct{}, maxConcurrentPrefetches), maxBytes: maxBytes}
}

func (p *prefetcher) close() {
	p.cancel()
	p.reads.Wait()
}

// prefetchBlock starts to read the next block that c will decode in this pass, within prefetcher.maxBytes.
func (c *cursor) prefetchBlock() {
	offset := slices.IndexFunc(c.oldestTimes[c.nextBlock:], func(timeNanos int64) bool { return timeNanos < c.times.End })
	if offset < 0 || c.prefetched != nil {
		return
	}
	p, blockIndex := c.prefetcher, c.nextBlock+offset
	info := &c.reader.blocks[blockIndex]
	if c.shouldCopy(blockIndex) || p.usedBytes+info.SizeBytes > p.maxBytes {
		return
	}
	next := &prefetchedBlock{blockIndex: blockIndex, done: make(chan struct{})}
	c.prefetched, p.usedBytes = next, p.usedBytes+info.SizeBytes
	p.reads.Go(func() {
		defer close(next.done)
		defer admission.RecoverPanic(&next.err)
		p.slots <- struct{}{}
		defer func() { <-p.slots }()
		next.chunks, next.err = c.reader.readChunks(p.ctx, info, c.selectMergedColumns(info))
	})
}

// loadChunks returns the chunks of selectMergedColumns for the block before c.nextBlock.
func (c *cursor) loadChunks(ctx context.Context) ([][]byte, error) {
	blockIndex, pending := c.nextBlock-1, c.prefetched
	if pending != nil {
		if err := admission.WaitForClose(ctx, pending.done); err != nil {
			return nil, err
		}
		c.prefetched = nil
		c.prefetcher.usedBytes -= c.reader.blocks[pending.blockIndex].SizeBytes
	}
	c.prefetchBlock()
	if pending != nil && pending.blockIndex == blockIndex {
		return pending.chunks, pending.err
	}
	info := &c.reader.blocks[blockIndex]
	return c.reader.readChunks(ctx, info, c.selectMergedColumns(info))
}
