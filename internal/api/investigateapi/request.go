package investigateapi

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// windowText is a report.Window as a client writes it.
type windowText struct {
	Start model.TimeText `json:"start"`
	End   model.TimeText `json:"end"`
}

func (w *windowText) resolveTimes(now model.Time) (report.Window, error) {
	if w == nil {
		return report.Window{}, nil
	}
	start, startErr := w.Start.Resolve(now, 0)
	end, endErr := w.End.Resolve(now, 0)
	return report.Window{Start: start.UTC(), End: end.UTC()}, errors.Join(startErr, endErr)
}

// decodeRequest counts offsets from the seal if the request names a snapshot, so that the result is repeatable.
func (h handlers) decodeRequest(request *http.Request) (result investigate.Request, err error) {
	var body struct {
		investigate.Request
		Current  *windowText `json:"current"`
		Baseline *windowText `json:"baseline"`
	}
	if err := api.DecodeJSON(request, &body); err != nil {
		return result, err
	}
	result = body.Request
	result.Snapshot, err = api.GetSnapshotID(request, body.Snapshot)
	if err != nil {
		return result, err
	}
	now := model.Time(h.router.GetTime().UnixNano())
	if result.Snapshot != "" && (body.Current != nil || body.Baseline != nil) {
		snapshot, err := h.router.ResolveSnapshot(request, result.Snapshot)
		if err != nil {
			return result, err
		}
		now = model.Time(snapshot.Epoch.SealedAt + int64(snapshot.Delay))
	}
	result.Current, err = body.Current.resolveTimes(now)
	result.IsOpenEnded = result.IsOpenEnded || result.Current.End.Equal(now.UTC())
	if err == nil {
		result.Baseline, err = body.Baseline.resolveTimes(now)
	}
	return result, err
}

// parseTimeParameter returns a query parameter, or defaultTime if it is absent.
func parseTimeParameter(request *http.Request, name string, now, defaultTime model.Time) (model.Time, error) {
	parsedTime, err := model.TimeText(request.URL.Query().Get(name)).Resolve(now, defaultTime)
	if err != nil {
		return 0, model.Errorf(model.CodeInvalidArgument, "parameter %s: %v", name, err)
	}
	return parsedTime, nil
}

// ParseIntegerParameter returns a query parameter, or defaultValue if it is absent.
func ParseIntegerParameter(request *http.Request, name string, defaultValue int) (int, error) {
	text := request.URL.Query().Get(name)
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.Atoi(text)
	if err != nil {
		return 0, model.Errorf(model.CodeInvalidArgument, "%s=%q is not an integer", name, text)
	}
	return value, nil
}
