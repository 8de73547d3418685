package stocksenders

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// The reads of one snapshot in repeatRatio are repeated for repeatDuration, which the lease must exceed.
	repeatRatio       = 4
	repeatDuration    = 2 * time.Minute
	maxRepeatInterval = 40 * time.Second
)

// pinnedRead is a successful request under a snapshot.
type pinnedRead struct {
	request
	responseBody string
}

// removeResultID removes the one field that differs between two runs of an investigation.
func removeResultID(body []byte) string {
	var result struct{ ID string }
	_ = json.Unmarshal(body, &result) // Any other body is compared whole.
	return strings.Replace(string(body), result.ID, "", 1)
}

func (w *workload) addPinnedRead(snapshot string, apiRequest request, responseBody []byte) {
	read := pinnedRead{apiRequest, removeResultID(responseBody)}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pinnedReads[snapshot] = append(w.pinnedReads[snapshot], read)
}

// finishSnapshot releases snapshot, either at once or after it has repeated its reads in the background.
func (w *workload) finishSnapshot(ctx context.Context, snapshot string, pinnedAt time.Time) {
	w.mutex.Lock()
	reads := w.pinnedReads[snapshot]
	delete(w.pinnedReads, snapshot)
	w.mutex.Unlock()
	releaseSnapshot := func() { // The lease ends a snapshot whose release fails.
		_, _, _ = w.sendOnce(ctx, request{method: http.MethodDelete, path: "/api/v1/snapshots/" + snapshot})
	}
	if w.loadContext.Err() != nil || rand.IntN(repeatRatio) > 0 {
		releaseSnapshot()
		return
	}
	w.tasks.Go(func() {
		defer releaseSnapshot()
		repeatContext, cancel := context.WithDeadline(ctx, pinnedAt.Add(repeatDuration))
		defer cancel()
		for repeatContext.Err() == nil && w.loadContext.Err() == nil {
			_ = admission.Sleep(w.loadContext, rand.N(maxRepeatInterval))
			for _, read := range reads {
				w.repeatRead(repeatContext, snapshot, read)
			}
		}
	})
}

func (w *workload) repeatRead(ctx context.Context, snapshot string, read pinnedRead) {
	data, err := w.send(ctx, read.request)
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		w.addFailure(err)
		return
	}
	repeat := Repeat{Request: fmt.Sprintf("%s %s snapshot=%s", read.path, read.body, snapshot)}
	if body := removeResultID(data); body != read.responseBody {
		repeat.FirstBody, repeat.RepeatedBody = read.responseBody, body
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.Repeats = append(w.history.Repeats, repeat)
}
