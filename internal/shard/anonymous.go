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
		if stream = a.table.Streams[header.Stream]; stream == nil || !stream.IsHeaderless {
			header.SpilledMark = a.findSpilledLocked(hashNumberingKey(header.Stream, false))
		}
	case stream != nil && stream.IsNumbered:
	case stream != nil && stream.IsHeaderless, hasOtherKindInFlight,
		a.hasSessionLocked(numberedSessionSuffix), a.isSpilledLocked(hashNumberingKey(header.Stream, false)):
		header.Stream.Session += numberedSessionSuffix
	}
}

// inheritSequenceLocked returns the sequence from which a batch begins its stream. One that selectSessionLocked has
// moved can continue the numbers that its sender has used before any batch was marked. It can add unanswered queries.
func (a *attempt) inheritSequenceLocked() uint64 {
	header, key := a.header, a.header.Stream
	if key.Session = a.session; header.Sequence == 0 || header.Stream.Session != a.session+numberedSessionSuffix {
		return 0
	}
	var sequence uint64
	if stream := a.table.Streams[key]; stream != nil && stream.IsHeaderless {
		sequence = stream.UnmarkedSequence
	} else if mark := a.findSpilledLocked(hashNumberingKey(key, false)); mark != 0 {
		sequence = mark - 1
	} else if stream != nil { // The batch that marks it is in flight.
		sequence = stream.Sequence
	} else {
		sequence = a.findSpilledLocked(hashStreamKey(key))
	}
	if header.Sequence <= sequence && !a.batch.precedesRetention() && a.findContentLocked(a.batch.entry.contentKey) == 0 {
		return 0 // It is no retry, so those batches were another sender's.
	}
	return sequence
}

// hashNumberingKey returns the key by which the batch index keeps IsNumbered or IsHeaderless of a spilled stream. Its
// sequence is 1 more than UnmarkedSequence.
func hashNumberingKey(stream model.StreamKey, isNumbered bool) batchindex.Key {
	return hashRecordKey(append(appendStreamKey([]byte{domainStream}, &stream), wire.EncodeFlags(isNumbered)))
}

// findSpilledLocked is findLocked for a record that a spill has added.
func (a *attempt) findSpilledLocked(key batchindex.Key) uint64 {
	if a.table.SpillIndex == 0 {
		return 0
	}
	return a.findLocked(key, batchindex.GetInstant(batchindex.Untimed))
}

func (a *attempt) isSpilledLocked(key batchindex.Key) bool { return a.findSpilledLocked(key) != 0 }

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
