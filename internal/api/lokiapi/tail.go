package lokiapi

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gorilla/websocket"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// A tail lists the newest lines in each new epoch and sends those that the previous listing lacked. Unlike a cursor
// that moves with time, this also finds the lines of a source that lags behind the others.
const (
	tailInterval = 500 * time.Millisecond
	// A line is sent if it is among the newest tailWindowLines, and at most tailWindow old, when it is first listed.
	tailWindowLines = 2000
	tailWindow      = 2 * time.Minute

	maxTailCount     = 64 // Per node.
	maxTailDuration  = time.Hour
	tailWriteTimeout = 10 * time.Second
)

// entryReader is the part of logql.Engine that a tail uses.
type entryReader interface {
	ListEntries(context.Context, catalog.Snapshot, logql.EntryRequest) ([]logql.Entry, error)
	CountEntries(ctx context.Context, snapshot catalog.Snapshot, logQuery string, times model.TimeRange) (int, error)
}

type tail struct {
	engine  entryReader
	request logql.EntryRequest
	// The previous listing: its snapshot, the number of lines with each hash, and the time of the newest.
	snapshot    catalog.Snapshot
	counts      map[xxh3.Uint128]int
	newestNanos int64
	// unlabeledCounts is counts without the labels, which change when the cluster leaves model.Version030.
	unlabeledCounts map[xxh3.Uint128]int
}

// countEntries returns the number of the descending entries with each hash, and those beyond previousCounts, ascending.
func countEntries(
	entries []logql.Entry, previousCounts map[xxh3.Uint128]int, omitsLabels bool,
) (counts map[xxh3.Uint128]int, newEntries []logql.Entry) {
	counts = make(map[xxh3.Uint128]int, len(entries))
	for _, entry := range slices.Backward(entries) {
		hashedEntry := entry
		if omitsLabels {
			hashedEntry.Labels = nil
		}
		hash := xxh3.Hash128(wire.Marshal(hashedEntry))
		counts[hash]++
		if counts[hash] > previousCounts[hash] {
			newEntries = append(newEntries, entry)
		}
	}
	return counts, newEntries
}

// listNewEntries returns the ascending entries that are new in the snapshot of read. If others are new but not among
// the newest tailWindowLines, droppedNanos is the time up to which entries are missing.
func (t *tail) listNewEntries(
	ctx context.Context, read *queryapi.Read,
) (newEntries []logql.Entry, droppedNanos int64, err error) {
	entries, err := t.engine.ListEntries(ctx, read.Snapshot, t.request)
	if err != nil {
		return nil, 0, err
	}
	counts, newEntries := countEntries(entries, t.counts, false)
	if read.Snapshot.Epoch.ClusterVersion == model.Version030 {
		t.unlabeledCounts, _ = countEntries(entries, nil, true)
	} else if t.unlabeledCounts != nil {
		_, newEntries = countEntries(entries, t.unlabeledCounts, true)
		t.unlabeledCounts = nil
	}
	if len(entries) == tailWindowLines && t.counts != nil {
		oldestNanos := entries[len(entries)-1].TimeNanos
		if t.hasOmissions(ctx, read.Snapshot, oldestNanos, newEntries) {
			droppedNanos = oldestNanos
		}
	}
	t.snapshot, t.counts = read.Snapshot, counts
	if len(entries) > 0 {
		t.newestNanos = entries[0].TimeNanos
	}
	// The lines that arrive while no epoch is sealed are not late.
	t.request.Times.Start = max(t.request.Times.Start,
		min(read.NowNanos, read.Snapshot.Epoch.SealedAt)-int64(tailWindow))
	return newEntries, droppedNanos, nil
}

// hasOmissions reports whether snapshot can have new entries up to oldestNanos besides the ascending newEntries.
func (t *tail) hasOmissions(
	ctx context.Context, snapshot catalog.Snapshot, oldestNanos int64, newEntries []logql.Entry,
) bool {
	if oldestNanos > t.newestNanos {
		return true
	}
	if snapshot.Epoch.Number == t.snapshot.Epoch.Number {
		return false
	}
	times := model.TimeRange{Start: t.request.Times.Start, End: oldestNanos + 1}
	previousCount, previousErr := t.engine.CountEntries(ctx, t.snapshot, t.request.Query, times)
	count, err := t.engine.CountEntries(ctx, snapshot, t.request.Query, times)
	for ; len(newEntries) > 0 && newEntries[0].TimeNanos == oldestNanos; newEntries = newEntries[1:] {
		count--
	}
	return previousErr != nil || err != nil || count > previousCount
}

func (h *handler) serveTail(writer http.ResponseWriter, request *http.Request) error {
	read, err := queryapi.NewRead(h.router, request)
	if err != nil {
		return err
	}
	t := &tail{engine: h.engine, request: logql.EntryRequest{
		Query: read.GetRequired("query"), Limit: tailWindowLines, IsBackward: true,
		Times: model.TimeRange{
			Start: read.ParseTime("start", read.NowNanos-int64(defaultQueryRange)), End: math.MaxInt64,
		},
	}}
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
	entries, _, err := t.listNewEntries(request.Context(), read)
	if err != nil {
		return err
	}
	// The Upgrader refuses a page of another origin, and answers every failed request itself.
	if connection, err := new(websocket.Upgrader).Upgrade(writer, request, nil); err == nil {
		defer connection.Close()
		message := websocket.FormatCloseMessage(websocket.CloseNormalClosure, "")
		if err := h.runTail(connection, t, read, entries[max(0, len(entries)-limit):]); err != nil {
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
	for droppedNanos := int64(0); ; {
		if len(entries) > 0 || droppedNanos != 0 {
			message := appendStreams([]byte{'{'}, "streams", entries, isCategorized(request))
			if droppedNanos != 0 {
				message = append(message,
					`,"dropped_entries":[{"labels":{},"timestamp":"`+strconv.FormatInt(droppedNanos, 10)+`"}]`...)
			}
			_ = connection.SetWriteDeadline(time.Now().Add(tailWriteTimeout)) // It always returns nil.
			if err := connection.WriteMessage(websocket.TextMessage, append(message, '}')); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return api.GetRevocation(ctx)
		case <-ticker.C:
		}
		read, err := queryapi.NewRead(h.router, request)
		entries, droppedNanos = nil, 0
		if err == nil {
			entries, droppedNanos, err = t.listNewEntries(ctx, read)
		}
		if err != nil && !model.AsError(err).IsRetryable() {
			return err
		}
	}
}
