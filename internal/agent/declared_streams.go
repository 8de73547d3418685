package agent

import (
	"cmp"
	"math"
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
	// uncertainGapTimeout is how long a missing batch holds the watermark if a predecessor can have acknowledged it. It
	// is the longest lateness bound, and three times as long as a Collector retries.
	uncertainGapTimeout = 15 * time.Minute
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

func (s *declaredStream) applyResendDeadline() {
	if s.firstSequence != 0 && time.Now().After(s.resendDeadline) {
		s.sequences.addPrefix(s.firstSequence - 1)
	}
	for s.sequences.hasUncertainGap() && time.Now().After(s.sequences.early[0].gapDeadline) {
		s.sequences.addPrefix(s.sequences.early[0].first)
	}
}

// declaredStreams gives the requests that have an application's watermark a stream of their own, because the agent's
// watermark may already have passed their records. It is safe for concurrent use.
type declaredStreams struct {
	files     sequenceFiles
	startTime int64 // Of this run, in Unix nanoseconds.

	mutex   sync.Mutex
	streams map[model.StreamKey]*declaredStream // By the source and session of the application.
}

func getStreamKey(request *ingest.Request) model.StreamKey {
	return model.StreamKey{Source: request.Source, Session: request.Session, Signal: request.Signal}
}

func formatDeclaredSource(agentSource, applicationSource string) string {
	return agentSource + "/" + quoteIfUnsendable(applicationSource)
}

func newDeclaredHeader(agentSource string, key model.StreamKey) (header batchHeader) {
	header.Source, header.Session = formatDeclaredSource(agentSource, key.Source), quoteIfUnsendable(key.Session)
	return header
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
	header = newDeclaredHeader(agentSource, getStreamKey(request))
	if sizeBytes := max(len(header.Source), len(header.Session)); sizeBytes > maxIdentifierBytes {
		return batchHeader{}, model.Errorf(model.CodeInvalidArgument, "X-Source-Session, or X-Source-Id with the "+
			"agent's source, has size_bytes=%d, above limit_bytes=%d", sizeBytes, maxIdentifierBytes)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stream := d.getStreamLocked(request)
	nextSequence := stream.sequences.last + 1
	isEarly := request.Sequence > nextSequence
	if isEarly && request.Closed {
		return batchHeader{}, model.Errorf(model.CodeUnavailable,
			"the closing batch has sequence=%d, but sequence=%d has not arrived", request.Sequence, nextSequence)
	}
	if header.isClosed = request.Closed; header.isClosed { // A later heartbeat would reopen the stream.
		stream.sequences.discardWatermarks(math.MaxInt64)
	}
	if !isEarly { // The watermark of an early batch passes the missing one.
		header.watermark = request.Watermark
	}
	return header, nil
}

// observeRequest records a request that is in the spool with header.
func (d *declaredStreams) observeRequest(request *ingest.Request, header batchHeader) {
	isDeclared := header.Source != ""
	if request.Source == "" || (!isDeclared && request.Sequence == 0) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stream := d.getStreamLocked(request)
	if isDeclared {
		stream.isOpen = !request.Closed
		stream.sequences.discardWatermarks(header.watermark)
	}
	if sequences := &stream.sequences; request.Sequence > sequences.last {
		var withheldWatermark int64
		if request.Watermark > header.watermark {
			withheldWatermark = request.Watermark
		}
		if request.Watermark > d.startTime {
			sequences.firstNew = min(cmp.Or(sequences.firstNew, request.Sequence), request.Sequence)
			sequences.firstNewOfRun = min(cmp.Or(sequences.firstNewOfRun, request.Sequence), request.Sequence)
		}
		sequences.addSequence(request.Sequence, withheldWatermark)
		d.files.saveSequences(getStreamKey(request), sequences)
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
	}
	stream.applyResendDeadline()
	return stream
}

// releaseWatermarks passes to appendHeartbeat the highest withheld watermark of each stream that no longer passes a
// missing batch. After an error, the next call repeats it.
func (d *declaredStreams) releaseWatermarks(appendHeartbeat func(key model.StreamKey, watermark int64) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, stream := range d.streams {
		stream.applyResendDeadline()
		if watermark := stream.sequences.watermark; watermark > 0 && appendHeartbeat(key, watermark) == nil {
			stream.sequences.discardWatermarks(watermark)
		}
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
