package coverageapi

import (
	"net/http"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

const (
	maxFactCount = 10_000
	// maxFactClockSkew is how far the time of a fact can be ahead. Such a time counts as the present.
	maxFactClockSkew = time.Minute
)

var factKinds = map[string]progress.FactKind{client.StateRunning: progress.FactRunning, client.StateEnded: progress.FactEnded}

// factText is a client.LifecycleFact as a client writes it.
type factText struct {
	Instance string         `json:"instance"`
	State    string         `json:"state"`
	Time     model.TimeText `json:"time"`
}

func (h handlers) storeFacts(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		Facts []factText `json:"facts"`
	}
	if err := api.DecodeJSON(request, &body); err != nil {
		return err
	}
	if len(body.Facts) > maxFactCount {
		return model.Errorf(model.CodeTooLarge, "fact_count=%d exceeds limit=%d", len(body.Facts), maxFactCount)
	}
	facts, now := make([]progress.Fact, len(body.Facts)), model.Time(h.router.GetTime().UnixNano())
	for index, text := range body.Facts {
		var err error
		if facts[index], err = text.parseFact(now); err != nil {
			return model.Errorf(model.CodeInvalidArgument, "facts[%d]: %s", index, model.AsError(err).Message)
		}
	}
	if err := h.service.StoreFacts(request.Context(), api.GetTenant(request), facts); err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, client.LifecycleResult{FactCount: len(facts)})
}

func (f factText) parseFact(now model.Time) (progress.Fact, error) {
	kind, isKnown := factKinds[strings.ToLower(strings.TrimSpace(f.State))]
	factTime, err := f.Time.Resolve(now, now)
	switch {
	case err != nil:
	case f.Instance == "" || len(f.Instance) > progress.MaxFactNameBytes:
		err = model.Errorf(model.CodeInvalidArgument, "instance has size_bytes=%d, expected 1 to %d", len(f.Instance), progress.MaxFactNameBytes)
	case !isKnown:
		err = model.Errorf(model.CodeInvalidArgument, "state=%.40q is neither running nor ended", f.State)
	case factTime <= 0 || factTime > now+model.Time(maxFactClockSkew):
		err = model.Errorf(model.CodeInvalidArgument, "time=%s is not between 1970 and now=%s", factTime, now)
	}
	return progress.Fact{Name: []byte(f.Instance), Kind: kind, Time: int64(min(factTime, now))}, err
}
