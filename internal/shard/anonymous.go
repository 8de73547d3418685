package shard

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// anonymousSessionSuffix ends the session of the anonymous batches of a host whose own stream declares watermarks or
	// is numbered.
	anonymousSessionSuffix = "@anonymous"
	// numberedSessionSuffix ends the session of a numbered sender whose stream has begun with another's anonymous batch.
	numberedSessionSuffix = "@numbered"
)

// selectSessionLocked keeps the batches of a host's processes without headers from taking the sequence numbers of a
// sender with the same source. The stream stays with the kind that came first. It can add an unanswered query.
func (a *attempt) selectSessionLocked() {
	header, isNumbered := a.header, a.header.Sequence != 0
	if !a.batch.canSetNumbering || header.IsShared || a.isResent || !isNumbered && !a.batch.isAnonymous {
		return
	}
	header.Stream.Session, header.SetsNumbering = a.session, true
	stream := a.table.Streams[header.Stream]
	hasOtherKindInFlight := slices.ContainsFunc(a.leader.listInFlight(a.batch), func(other *Batch) bool {
		otherHeader := other.entry.header
		return otherHeader.Stream == header.Stream && otherHeader.SetsNumbering && (otherHeader.Sequence != 0) != isNumbered
	})
	switch {
	case !isNumbered:
		isTaken := hasOtherKindInFlight || stream != nil && stream.IsNumbered ||
			stream == nil && (a.hasSessionLocked(anonymousSessionSuffix) || a.isSpilledLocked(hashNumberingKey(header.Stream, true)))
		if isTaken && !strings.HasSuffix(a.session, anonymousSessionSuffix) {
			header.Stream.Session += anonymousSessionSuffix
		}
	case stream != nil && stream.IsNumbered:
	case stream != nil && stream.IsHeaderless, stream == nil && hasOtherKindInFlight,
		a.hasSessionLocked(numberedSessionSuffix), a.isSpilledLocked(hashNumberingKey(header.Stream, false)):
		header.Stream.Session += numberedSessionSuffix
	}
}

// hashNumberingKey returns the key by which the batch index keeps IsNumbered or IsHeaderless of a spilled stream.
func hashNumberingKey(stream model.StreamKey, isNumbered bool) batchindex.Key {
	return hashRecordKey(append(appendStreamKey([]byte{domainStream}, &stream), wire.EncodeFlags(isNumbered)))
}

func (a *attempt) isSpilledLocked(key batchindex.Key) bool {
	return a.table.SpillIndex != 0 && a.findLocked(key, batchindex.GetInstant(batchindex.Untimed)) != 0
}

// hasSessionLocked reports whether batches of this kind have moved already. Either stream can have been spilled since.
func (a *attempt) hasSessionLocked(suffix string) bool {
	key := a.header.Stream
	key.Session += suffix
	return a.table.Streams[key] != nil || a.isSpilledLocked(hashStreamKey(key))
}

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
