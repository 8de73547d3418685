package agent

import (
	"sync"

	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxIdentifierBytes is the store's limit on a source or a session.
	maxIdentifierBytes     = 1024
	maxDeclaredStreamCount = 10_000
	// maxEarlySequenceCount is the number of batches after which a missing one no longer holds the watermark.
	maxEarlySequenceCount = 1024
)

// declaredStream is the progress of an application that declares watermarks.
type declaredStream struct {
	isOpen         bool
	lastSequence   uint64          // The spool has had every batch up to it. Zero before the first.
	earlySequences map[uint64]bool // Those above it.
}

// declaredStreams gives the requests that have an application's watermark a stream of their own, because the agent's
// watermark may already have passed their records. It is safe for concurrent use.
type declaredStreams struct {
	mutex   sync.Mutex
	streams map[model.StreamKey]*declaredStream // By the source and session of the application.
}

func getStreamKey(request *ingest.Request) model.StreamKey {
	return model.StreamKey{Source: request.Source, Session: request.Session, Signal: request.Signal}
}

func formatDeclaredSource(agentSource, applicationSource string) string {
	return agentSource + "/" + applicationSource
}

// selectStream returns the zero header for the agent's own stream. The choice depends only on the request, so that the
// store recognizes a retry.
func (d *declaredStreams) selectStream(request *ingest.Request, agentSource string) (header batchHeader, err error) {
	if request.Source == "" || (!request.HasWatermark && !request.Closed) {
		return batchHeader{}, nil
	}
	header.Source, header.Session = formatDeclaredSource(agentSource, request.Source), request.Session
	if sizeBytes := max(len(header.Source), len(header.Session)); sizeBytes > maxIdentifierBytes {
		return batchHeader{}, model.Errorf(model.CodeInvalidArgument, "X-Source-Session, or X-Source-Id with the "+
			"agent's source, has size_bytes=%d, above limit_bytes=%d", sizeBytes, maxIdentifierBytes)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stream := d.streams[getStreamKey(request)]
	isEarly := stream != nil && stream.lastSequence != 0 && request.Sequence > stream.lastSequence+1
	if isEarly && request.Closed {
		return batchHeader{}, model.Errorf(model.CodeUnavailable,
			"the closing batch has sequence=%d, but sequence=%d has not arrived", request.Sequence, stream.lastSequence+1)
	}
	if header.isClosed = request.Closed; !isEarly { // The watermark of an early batch passes the missing one.
		header.watermark = request.Watermark
	}
	return header, nil
}

// observeRequest records a request that is in the spool.
func (d *declaredStreams) observeRequest(request *ingest.Request, isDeclared bool) {
	if request.Source == "" || (!isDeclared && request.Sequence == 0) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stream := d.streams[getStreamKey(request)]
	if stream == nil {
		if d.streams == nil || len(d.streams) >= maxDeclaredStreamCount {
			d.streams = map[model.StreamKey]*declaredStream{}
		}
		stream = &declaredStream{earlySequences: map[uint64]bool{}}
		d.streams[getStreamKey(request)] = stream
	}
	if isDeclared {
		stream.isOpen = !request.Closed
	}
	stream.addSequence(request.Sequence)
}

func (s *declaredStream) addSequence(sequence uint64) {
	if sequence <= s.lastSequence {
		return
	}
	if s.lastSequence == 0 || len(s.earlySequences) >= maxEarlySequenceCount {
		s.lastSequence = sequence
		clear(s.earlySequences)
		return
	}
	for s.earlySequences[sequence] = true; s.earlySequences[s.lastSequence+1]; s.lastSequence++ {
		delete(s.earlySequences, s.lastSequence+1)
	}
}

// listOpenStreams returns the streams that have had a watermark in this run, and are not closed.
func (d *declaredStreams) listOpenStreams() (keys []model.StreamKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, stream := range d.streams {
		if stream.isOpen {
			keys = append(keys, key)
		}
	}
	return keys
}
