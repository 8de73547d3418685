package agent

import (
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxIdentifierBytes is the store's limit on a source or a session.
	maxIdentifierBytes     = 1024
	maxDeclaredStreamCount = 10_000
)

// declaredStream is the progress of an application that declares watermarks.
type declaredStream struct {
	isOpen    bool
	sequences sequenceSet // Of the batches that the spool has had.
	// firstSequence is the first of this run. Earlier batches that have not arrived by resendDeadline are assumed to
	// have reached an earlier run, whose record is lost.
	firstSequence  uint64
	resendDeadline time.Time
}

// declaredStreams gives the requests that have an application's watermark a stream of their own, because the agent's
// watermark may already have passed their records. It is safe for concurrent use.
type declaredStreams struct {
	files sequenceFiles

	mutex   sync.Mutex
	streams map[model.StreamKey]*declaredStream // By the source and session of the application.
}

func getStreamKey(request *ingest.Request) model.StreamKey {
	return model.StreamKey{Source: request.Source, Session: request.Session, Signal: request.Signal}
}

func formatDeclaredSource(agentSource, applicationSource string) string {
	return agentSource + "/" + quoteIfUnsendable(applicationSource)
}

// quoteIfUnsendable returns a form of an application's identifier that the spool's JSON and the client carry unchanged.
func quoteIfUnsendable(identifier string) string {
	if utf8.ValidString(identifier) && !strings.ContainsFunc(identifier, unicode.IsControl) {
		return identifier
	}
	return strconv.Quote(identifier)
}

// selectStream returns the zero header for the agent's own stream. The choice depends only on the request, so that the
// store recognizes a retry.
func (d *declaredStreams) selectStream(request *ingest.Request, agentSource string) (header batchHeader, err error) {
	if request.Source == "" || (!request.HasWatermark && !request.Closed) {
		return batchHeader{}, nil
	}
	header.Source, header.Session = formatDeclaredSource(agentSource, request.Source), quoteIfUnsendable(request.Session)
	if sizeBytes := max(len(header.Source), len(header.Session)); sizeBytes > maxIdentifierBytes {
		return batchHeader{}, model.Errorf(model.CodeInvalidArgument, "X-Source-Session, or X-Source-Id with the "+
			"agent's source, has size_bytes=%d, above limit_bytes=%d", sizeBytes, maxIdentifierBytes)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	nextSequence := d.getStreamLocked(request).sequences.Last + 1
	isEarly := request.Sequence > nextSequence
	if isEarly && request.Closed {
		return batchHeader{}, model.Errorf(model.CodeUnavailable,
			"the closing batch has sequence=%d, but sequence=%d has not arrived", request.Sequence, nextSequence)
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
	stream := d.getStreamLocked(request)
	if isDeclared {
		stream.isOpen = !request.Closed
	}
	if request.Sequence > stream.sequences.Last {
		stream.sequences.addSequence(request.Sequence)
		d.files.saveSequences(getStreamKey(request), stream.sequences)
	}
}

func (d *declaredStreams) getStreamLocked(request *ingest.Request) *declaredStream {
	key := getStreamKey(request)
	stream := d.streams[key]
	if stream == nil {
		stream = &declaredStream{sequences: d.files.loadSequences(key)}
		if d.streams == nil || len(d.streams) >= maxDeclaredStreamCount {
			d.streams = map[model.StreamKey]*declaredStream{}
			d.files.deleteOldFiles()
		}
		d.streams[key] = stream
	}
	if stream.firstSequence == 0 {
		stream.firstSequence, stream.resendDeadline = request.Sequence, time.Now().Add(watermarkHold)
	} else if time.Now().After(stream.resendDeadline) {
		stream.sequences.addPrefix(stream.firstSequence - 1)
	}
	return stream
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
