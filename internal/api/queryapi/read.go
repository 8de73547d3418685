package queryapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

// Read is a request to a compatibility API, which takes its arguments as URL or form parameters.
type Read struct {
	*http.Request
	Snapshot catalog.Snapshot
	// NowNanos is the default time: the seal of the snapshot if the request names one, so that the result is
	// repeatable.
	NowNanos int64
	Err      error // The first invalid parameter.
}

// NewRead parses the parameters of request and resolves its snapshot.
func NewRead(router *api.Router, request *http.Request) (*Read, error) {
	if err := api.ParseForm(request); err != nil {
		return nil, err
	}
	snapshot, err := router.ResolveSnapshot(request, "")
	if err != nil {
		return nil, err
	}
	read := &Read{Request: request, Snapshot: snapshot, NowNanos: router.GetTime().UnixNano()}
	if id, _ := api.GetSnapshotID(request, ""); id != "" { // ResolveSnapshot has checked it.
		read.NowNanos = snapshot.Epoch.SealedAt
	}
	return read, nil
}

// NewReadHandler returns a handler that responds with the JSON that serve returns, and with statistics headers.
func NewReadHandler(router *api.Router, serve func(*Read) ([]byte, error)) api.Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		startedAt := time.Now()
		var statistics dispatch.Statistics
		read, err := NewRead(router, request.WithContext(dispatch.WithStatistics(request.Context(), &statistics)))
		if err != nil {
			return err
		}
		body, err := serve(read)
		if err == nil {
			err = admission.Reserve(request.Context(), int64(cap(body))) // A slow client can delay the write.
		}
		if err != nil {
			return err
		}
		api.SetSnapshotHeaders(writer.Header(), read.Snapshot)
		SetStatisticsHeaders(writer.Header(), &statistics, time.Since(startedAt))
		api.WriteEncodedJSON(writer, http.StatusOK, append(body, '\n'))
		return nil
	}
}

// Fail records that a parameter is invalid.
func (r *Read) Fail(name, reason string) {
	if r.Err == nil {
		r.Err = model.Errorf(model.CodeInvalidArgument, "invalid parameter %s=%.200q: %s",
			name, r.Form.Get(name), reason)
	}
}

// GetRequired returns a parameter that must not be empty.
func (r *Read) GetRequired(name string) string {
	if r.Form.Get(name) == "" {
		r.Fail(name, "it is required")
	}
	return r.Form.Get(name)
}

// ParseLimit returns defaultLimit for an absent parameter and for 0.
func (r *Read) ParseLimit(name string, defaultLimit, maxLimit int) int {
	text := r.Form.Get(name)
	if text == "" || text == "0" {
		return defaultLimit
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > maxLimit {
		r.Fail(name, "it is not an integer from 1 to "+strconv.Itoa(maxLimit))
	}
	return limit
}

// ParseTime returns Unix nanoseconds, clamped to the years 1970 to 2200.
func (r *Read) ParseTime(name string, defaultNanos int64) int64 {
	const maxNanos = 7_258_118_400_000_000_000
	text := r.Form.Get(name)
	if text == "" {
		return defaultNanos
	}
	parsedTime, err := model.ParseClampedTime(text, model.Time(r.NowNanos).UTC(), 0, maxNanos)
	if err != nil {
		r.Fail(name, err.Error())
	}
	return int64(parsedTime)
}
