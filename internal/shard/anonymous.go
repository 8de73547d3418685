package shard

// anonymousSessionSuffix ends the session of the anonymous batches of a host whose own stream declares watermarks.
const anonymousSessionSuffix = "@anonymous"

// limitAnonymousClaims keeps a batch without a stated source from speaking for the other senders of its host, and them
// from speaking for it. Its watermark only caps the progress of its own origins, and its closure closes only those.
func (r *replica) limitAnonymousClaims(batch *Batch) {
	header := batch.entry.header
	if !batch.isAnonymous || header.Sequence != 0 { // Only one sender can number the batches of a stream.
		return
	}
	// Another gateway can carry the hosts of a shared batch.
	batch.closesOrigins = header.IsClosed && !header.IsShared
	if header.IsShared {
		return
	}
	r.mutex.Lock()
	stream := r.table.Streams[header.Stream]
	isStreamDeclared := stream != nil && stream.IsDeclared
	r.mutex.Unlock()
	if isStreamDeclared && header.IsDeclared {
		return // It continues a stream that an earlier release let it declare.
	}
	if isStreamDeclared {
		header.Stream.Session += anonymousSessionSuffix
	}
	header.IsDeclared, header.IsClosed = false, false
}
