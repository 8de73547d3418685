package part

// freeList is a bounded pool. The collections between two flushes would empty a sync.Pool.
type freeList[Element any] chan Element

// take returns the zero value if the list is empty.
func (l freeList[Element]) take() (element Element) {
	select {
	case element = <-l:
	default:
	}
	return element
}

// add drops element if the list is full.
func (l freeList[Element]) add(element Element) {
	select {
	case l <- element:
	default:
	}
}

// writerBuffers is the memory that a writer passes to the next.
type writerBuffers struct {
	encoder columnEncoder
	sorted  arena // Of the rows being appended.
}

var (
	freeWriterBuffers = make(freeList[*writerBuffers], 4)
	// Growing a new file buffer costs as much as compressing into it.
	freeFileBuffers = make(freeList[[]byte], 3)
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
		freeFileBuffers.add(buffer)
	}
}
