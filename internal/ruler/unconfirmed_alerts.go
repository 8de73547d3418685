package ruler

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// A node without the catalog cannot tell whether another has taken over its alerts, and Alertmanager keeps the last
// state that it gets. Such a node therefore repeats only what changes no state there: a firing that is still active.

// removeUnconfirmedAlerts returns alerts without the repetitions that can contradict a new owner at target.
func (s *alertSender) removeUnconfirmedAlerts(ctx context.Context, target *url.URL, alerts []postedAlert) []postedAlert {
	if !slices.ContainsFunc(alerts, func(current postedAlert) bool { return current.isRepeated }) || s.hasCatalog() {
		return alerts
	}
	alerts = slices.DeleteFunc(slices.Clone(alerts), func(current postedAlert) bool {
		return current.isRepeated && current.isResolved
	})
	namePatterns := map[string]bool{}
	for _, current := range alerts {
		if current.isRepeated {
			namePatterns[regexp.QuoteMeta(current.Labels[labels.AlertName])] = true
		}
	}
	if len(namePatterns) == 0 {
		return alerts
	}
	isActive, err := s.fetchActiveAlerts(ctx, target, strings.Join(slices.Sorted(maps.Keys(namePatterns)), "|"))
	if err != nil { // Without their repetition, the alerts would resolve.
		s.logger.Warn("the active alerts of Alertmanager are unknown", "alertmanager", target.Host, "error", err)
		return alerts
	}
	return slices.DeleteFunc(alerts, func(current postedAlert) bool {
		return current.isRepeated && !isActive[labels.FromMap(current.Labels).String()]
	})
}

// fetchActiveAlerts returns the label sets at target that are unresolved, and whose name matches namePattern.
func (s *alertSender) fetchActiveAlerts(ctx context.Context, target *url.URL, namePattern string) (map[string]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	address, parameters := *target, target.Query()
	parameters.Set("filter", fmt.Sprintf("%s=~%q", labels.AlertName, namePattern))
	address.RawQuery = parameters.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status=%d", response.StatusCode)
	}
	var alerts []struct{ Labels map[string]string }
	if err := json.NewDecoder(response.Body).Decode(&alerts); err != nil {
		return nil, err
	}
	isActive := make(map[string]bool, len(alerts))
	for _, current := range alerts {
		isActive[labels.FromMap(current.Labels).String()] = true
	}
	return isActive, nil
}
