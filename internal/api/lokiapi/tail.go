package lokiapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gorilla/websocket"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// A tail sends the lines that each epoch adds to the previous one, whatever their times.
const (
	tailInterval = 500 * time.Millisecond
	maxTailLines = 2000 // Per message, and per tailInterval.
	// maxBacklogIntervals is the number of missed intervals whose lines a tail reads at once.
	maxBacklogIntervals = 10

	maxTailCount     = 64 // Per node.
	maxTailDuration  = time.Hour
	tailWriteTimeout = 10 * time.Second
	tailPingInterval = 5 * time.Second // Proxies close an idle connection.
)

// entryReader is the part of logql.Engine that a tail uses.
type entryReader interface {
	ListEntries(context.Context, catalog.Snapshot, logql.EntryRequest) ([]logql.Entry, error)
}

type tail struct {
	engine entryReader
	query  string
	epoch  *catalog.Epoch // The newest whose lines were sent.
	// unsentNanos is after the time of every line that was sent, except futureLines.
	unsentNanos int64
	// futureLines are the sent lines from unsentNanos on, in ascending order. They were ahead of their epoch.
	futureLines []sentLine
	// writeDuration is the time that the client took for the last entries. It earns no backlog.
	writeDuration time.Duration
	// backlogMemory holds the entries above maxTailLines until they are sent.
	backlogMemory *admission.Account
}

type sentLine struct {
	timeNanos int64
	hash      uint64
}

func identifyLine(entry logql.Entry) sentLine {
	return sentLine{entry.TimeNanos, xxh3.Hash(wire.Marshal(entry))}
}

// listNewest returns the newest entries of request in ascending order.
func (t *tail) listNewest(
	ctx context.Context, snapshot catalog.Snapshot, request logql.EntryRequest,
) ([]logql.Entry, error) {
	request.Query, request.IsBackward = t.query, true
	entries, err := t.engine.ListEntries(ctx, snapshot, request)
	slices.Reverse(entries)
	return entries, err
}

// recordSent advances t to epoch, of which entries are sent.
func (t *tail) recordSent(epoch *catalog.Epoch, entries []logql.Entry) {
	t.epoch = epoch
	for _, entry := range entries {
		if entry.TimeNanos > epoch.SealedAt {
			t.futureLines = append(t.futureLines, identifyLine(entry))
		} else {
			t.unsentNanos = max(t.unsentNanos, entry.TimeNanos+1)
		}
	}
	slices.SortFunc(t.futureLines, func(a, b sentLine) int { return cmp.Compare(a.timeNanos, b.timeNanos) })
	if excessCount := len(t.futureLines) - maxTailLines; excessCount > 0 {
		t.unsentNanos = max(t.unsentNanos, t.futureLines[excessCount-1].timeNanos+1)
	}
	t.futureLines = slices.DeleteFunc(t.futureLines, func(line sentLine) bool { return line.timeNanos < t.unsentNanos })
}

// removeSent returns entries without t.futureLines.
func (t *tail) removeSent(entries []logql.Entry) []logql.Entry {
	counts := map[sentLine]int{}
	for _, line := range t.futureLines {
		counts[line]++
	}
	return slices.DeleteFunc(entries, func(entry logql.Entry) bool {
		line := identifyLine(entry)
		counts[line]--
		return counts[line] >= 0
	})
}

// listNewEntries returns the ascending entries that snapshot adds to t.epoch, and advances t. If some can be missing,
// droppedNanos is a time for dropped_entries, and otherwise 0.
func (t *tail) listNewEntries(
	ctx context.Context, snapshot catalog.Snapshot,
) (entries []logql.Entry, droppedNanos int64, err error) {
	if snapshot.Epoch.Number <= t.epoch.Number {
		return nil, 0, nil
	}
	stallDuration := time.Duration(snapshot.Epoch.SealedAt-t.epoch.SealedAt) - t.writeDuration
	intervalCount := min(max(stallDuration/tailInterval, 1), maxBacklogIntervals)
	entries, droppedNanos, err = t.listUnsent(ctx, snapshot, int(intervalCount)*maxTailLines)
	if len(entries) > maxTailLines {
		err = t.backlogMemory.Reserve(logql.MeasureEntries(entries[maxTailLines:]))
	}
	if intervalCount > 1 && (admission.IsOverRequestLimit(err) || model.HasCode(err, model.CodeRateLimited)) {
		entries, droppedNanos, err = t.listUnsent(ctx, snapshot, maxTailLines)
	}
	if err == nil {
		t.recordSent(snapshot.Epoch, entries)
	}
	return entries, droppedNanos, err
}

// listUnsent is listNewEntries for at most limit entries. It does not advance t.
func (t *tail) listUnsent(
	ctx context.Context, snapshot catalog.Snapshot, limit int,
) (entries []logql.Entry, droppedNanos int64, err error) {
	request := logql.EntryRequest{Times: model.AllTime, Limit: limit + 1, AfterEpoch: t.epoch}
	entries, err = t.listNewest(ctx, snapshot, request)
	if model.HasCode(err, model.CodeGone) { // Only its time can now show that a line is new.
		request.Times.Start, request.AfterEpoch, droppedNanos = t.unsentNanos, nil, max(t.unsentNanos, 1)
		entries, err = t.listNewest(ctx, snapshot, request)
		entries = t.removeSent(entries)
	}
	if err != nil {
		return nil, 0, err
	}
	if len(entries) > limit {
		entries, droppedNanos = entries[1:], max(entries[0].TimeNanos, 1)
	}
	return entries, droppedNanos, nil
}

func (h *handler) serveTail(writer http.ResponseWriter, request *http.Request) error {
	read, err := queryapi.NewRead(h.router, request)
	if err != nil {
		return err
	}
	startNanos := read.ParseTime("start", read.NowNanos-int64(defaultQueryRange))
	t := &tail{engine: h.engine, query: read.GetRequired("query"), unsentNanos: startNanos}
	t.backlogMemory = admission.NewAccount(request.Context())
	defer t.backlogMemory.Close()
	limit := read.ParseLimit("limit", defaultLimit, math.MaxInt32)
	if read.Err != nil {
		return read.Err
	}
	select {
	case h.tailSlots <- struct{}{}:
		defer func() { <-h.tailSlots }()
	default:
		return model.Errorf(model.CodeRateLimited, "this node already serves tail_count=%d tails", maxTailCount)
	}
	// Before the upgrade, so that an invalid query gets a 400.
	entries, err := t.listNewest(request.Context(), read.Snapshot, logql.EntryRequest{
		Times: model.TimeRange{Start: startNanos, End: math.MaxInt64}, Limit: min(limit, maxTailLines),
	})
	if err != nil {
		return err
	}
	t.recordSent(read.Snapshot.Epoch, entries)
	// The Upgrader refuses a page of another origin, and answers every failed request itself.
	if connection, err := new(websocket.Upgrader).Upgrade(writer, request, nil); err == nil {
		defer connection.Close()
		message := websocket.FormatCloseMessage(websocket.CloseNormalClosure, "")
		if err := h.runTail(connection, t, read, entries); err != nil {
			const maxReasonBytes = 120
			reason := err.Error()
			message = websocket.FormatCloseMessage(websocket.CloseInternalServerErr,
				strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], ""))
		}
		// The client can be gone.
		_ = connection.WriteControl(websocket.CloseMessage, message, time.Now().Add(tailWriteTimeout))
	}
	return nil
}

func (h *handler) runTail(connection *websocket.Conn, t *tail, read *queryapi.Read, entries []logql.Entry) error {
	ctx, cancel := context.WithTimeout(read.Context(), maxTailDuration)
	defer cancel()
	go func() { // Reading answers pings and notices the end of the connection.
		defer cancel()
		for err := error(nil); err == nil; {
			_, _, err = connection.NextReader()
		}
	}()
	request, ticker := read.Request, time.NewTicker(tailInterval)
	defer ticker.Stop()
	go func() { // Apart from the reads, which can stall.
		for admission.Sleep(ctx, tailPingInterval) == nil {
			// The next read or write reports a broken connection.
			_ = connection.WriteControl(websocket.PingMessage, nil, time.Now().Add(tailWriteTimeout))
		}
	}()
	for droppedNanos := int64(0); ; {
		writeStart := time.Now()
		for ; len(entries) > 0 || droppedNanos != 0; droppedNanos = 0 {
			lineCount := min(len(entries), maxTailLines)
			message := appendStreams([]byte{'{'}, "streams", entries[:lineCount], isCategorized(request))
			clear(entries[:lineCount])
			entries = entries[lineCount:]
			if droppedNanos != 0 {
				message = append(message,
					`,"dropped_entries":[{"labels":{},"timestamp":"`+strconv.FormatInt(droppedNanos, 10)+`"}]`...)
			}
			_ = connection.SetWriteDeadline(time.Now().Add(tailWriteTimeout)) // It always returns nil.
			if err := connection.WriteMessage(websocket.TextMessage, append(message, '}')); err != nil {
				return err
			}
		}
		t.writeDuration = time.Since(writeStart)
		t.backlogMemory.ReleaseAll()
		select {
		case <-ctx.Done():
			return api.GetRevocation(ctx)
		case <-ticker.C:
		}
		read, err := queryapi.NewRead(h.router, request)
		entries, droppedNanos = nil, 0
		if err == nil {
			entries, droppedNanos, err = t.listNewEntries(ctx, read.Snapshot)
		}
		if err != nil && !model.AsError(err).IsRetryable() {
			return err
		}
	}
}
