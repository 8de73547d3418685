package part

import (
	"sync"
	"sync/atomic"
)

// spareBytes is the size of the elements of all free lists, and maxSpareBytes its limit, unless that is zero.
var spareBytes, maxSpareBytes atomic.Int64

// LimitSpareBuffers bounds the memory that the process keeps between flushes and merges.
func LimitSpareBuffers(sizeBytes int64) { maxSpareBytes.Store(sizeBytes) }

// freeList is a bounded pool. The collections between two flushes would empty a sync.Pool.
type freeList[Element any] chan spare[Element]

type spare[Element any] struct {
	element   Element
	sizeBytes int64
}

// take returns the zero value if the list is empty.
func (l freeList[Element]) take() Element {
	var takenSpare spare[Element]
	select {
	case takenSpare = <-l:
		spareBytes.Add(-takenSpare.sizeBytes)
	default:
	}
	return takenSpare.element
}

// add drops element if the list is full or the limit of LimitSpareBuffers would be exceeded.
func (l freeList[Element]) add(element Element, sizeBytes int) {
	addedSpare := spare[Element]{element, int64(sizeBytes)}
	if limitBytes := maxSpareBytes.Load(); spareBytes.Add(addedSpare.sizeBytes) <= limitBytes || limitBytes == 0 {
		select {
		case l <- addedSpare:
			return
		default:
		}
	}
	spareBytes.Add(-addedSpare.sizeBytes)
}

// writerBuffers is the memory that a writer passes to the next.
type writerBuffers struct {
	encoder columnEncoder
	divider serviceDivider
	sorted  arena // Of the rows being appended.
}

var (
	freeWriterBuffers = make(freeList[*writerBuffers], 4)
	// Growing a new file buffer costs as much as compressing into it.
	freeFileBuffers = make(freeList[[]byte], 3)
	cursorArenas    = sync.Pool{New: func() any { return new(arena) }}
	mergedBodies    sync.Pool // Of *logbody.Bodies.
)

const (
	maxRetainedArenaBytes = 96 << 20
	maxRetainedFileBytes  = 144 << 20 // A merged part of 128 MiB, with its last block and its filters.
	// A file of up to maxCopiedFileBytes does not hold a file buffer while it is stored.
	maxCopiedFileBytes = 4 << 20
)

// Release lets a later file reuse the memory of f.Data. Calling it is optional, and allowed once for all copies of f.
func (f *File) Release() {
	if len(f.Data) > maxCopiedFileBytes {
		releaseFileBuffer(f.Data)
	}
	f.Data = nil
}

func releaseFileBuffer(buffer []byte) {
	if cap(buffer) <= maxRetainedFileBytes {
		freeFileBuffers.add(buffer, cap(buffer))
	}
}
