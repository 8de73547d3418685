package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler"
)

// causeTimeout is the longest that the notification of a new alert waits for its investigation.
const causeTimeout = 5 * time.Second

var notifyMethod = method[notifyRequest, notifyResponse]{"incident.notify.1", (*tenantStore).recordNotification}

type notifyRequest struct {
	Observations   []observation
	BaselineOffset string
	KeyID          auth.KeyID
	// NeedsReports makes the call wait for a report of each incident with a firing alert, and not only for causeTimeout.
	NeedsReports bool
}

type notifyResponse struct {
	// IDs has, for each observation, its key in Outcomes, or zero if it belongs to no incident. Release 0.5.0 uses the
	// IDs of the incidents.
	IDs      []int
	Outcomes map[int]outcome
}

// outcome is the state of the alerts of one key.
type outcome struct {
	ID        int
	Report    string
	Cause     string
	IsPending bool // An investigation is running, or the alerts still wait for their first.
}

func (s *tenantStore) recordNotification(ctx context.Context, request notifyRequest) (notifyResponse, error) {
	if masker := s.options.Control.State().GetMasker(s.tenant); masker != nil {
		var err error
		if request.Observations, _, err = maskFields(masker, request.Observations); err != nil {
			return notifyResponse{}, err
		}
	}
	var ids []int
	isAwaited := map[int]bool{}
	if _, err := s.commit(ctx, func(_ context.Context, t *transaction) error {
		ids = t.recordAlerts(request.Observations)
		for index, id := range ids {
			if id == 0 || !request.Observations[index].EndsAt.IsZero() {
				continue
			}
			if current := t.active[id]; request.NeedsReports && current.Findings.Report == "" && !current.isDue(t.now) {
				t.edit(current).DueAt = t.now // The sender retries a failure with its own backoff.
			}
			if current := t.active[id]; t.isChanged[id] && current.DueAt.Equal(t.now) {
				current.BaselineOffset, current.PinCreator, isAwaited[id] = request.BaselineOffset, cmp.Or(request.KeyID, storeKeyID), true
			}
			isAwaited[id] = isAwaited[id] || request.NeedsReports
		}
		return nil
	}); err != nil {
		return notifyResponse{}, err
	}
	reports, err := s.awaitJobs(ctx, isAwaited, request.NeedsReports)
	if err != nil {
		return notifyResponse{}, err
	}
	return s.listOutcomes(ctx, request.Observations, ids, reports)
}

// listOutcomes takes the results of recordAlerts and awaitJobs.
func (s *tenantStore) listOutcomes(
	ctx context.Context, observations []observation, ids []int, reports map[int]string,
) (_ notifyResponse, err error) {
	response := notifyResponse{make([]int, len(ids)), map[int]outcome{}}
	states, numbers := map[int]*state{}, map[outcome]int{}
	for index, id := range ids {
		if id == 0 {
			continue
		}
		if states[id] == nil {
			if states[id], err = s.readState(ctx, id); err != nil {
				return notifyResponse{}, err
			}
		}
		result := outcome{ID: states[id].ID}
		result.Cause, result.Report = states[id].describeCause(observations[index].getKey())
		result.Report = cmp.Or(reports[id], result.Report)
		result.IsPending = states[id].isDue(s.getTime()) || result.Cause == unfinishedText && !states[id].DueAt.IsZero()
		numbers[result] = cmp.Or(numbers[result], len(numbers)+1)
		response.IDs[index], response.Outcomes[numbers[result]] = numbers[result], result
	}
	return response, nil
}

// awaitJobs returns the IDs of the reports by incident. Unless needsReports is set, it ignores slow and failed jobs.
func (s *tenantStore) awaitJobs(ctx context.Context, isAwaited map[int]bool, needsReports bool) (map[int]string, error) {
	if !needsReports {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, causeTimeout)
		defer cancel()
	}
	reports := map[int]string{}
	for id, running := range s.startDueJobs() {
		if !isAwaited[id] {
			continue
		}
		err := admission.WaitForClose(ctx, running.done)
		if err == nil {
			err = running.err
		}
		if err == nil {
			reports[id] = running.report.ID
		} else if needsReports {
			return nil, err
		}
	}
	return reports, nil
}

// needsIncident is false for an alert whose severity is none or info.
func needsIncident(alert ruler.Notification) bool {
	severity := strings.ToLower(alert.Labels["severity"])
	return severity != "none" && severity != "info"
}

// AnnotateAlerts implements ruler.Annotator.
func (s *Service) AnnotateAlerts(
	ctx context.Context, tenant string, alerts []ruler.Notification,
) (annotations []map[string]string, isPending bool, _ error) {
	var indexes []int
	var selected []ruler.Notification
	for index, alert := range alerts {
		if needsIncident(alert) {
			indexes, selected = append(indexes, index), append(selected, alert)
		}
	}
	if annotations = make([]map[string]string, len(alerts)); len(selected) == 0 {
		return annotations, false, nil
	}
	observations, err := s.convertAlerts(ctx, tenant, selected, "")
	if err != nil {
		return nil, false, err
	}
	response, err := notifyMethod.call(ctx, s, tenant, notifyRequest{Observations: appendMaskedResolutions(observations, selected)})
	byID := map[int]map[string]string{}
	for id, result := range response.Outcomes {
		byID[id] = map[string]string{
			"cause": result.Cause, "incident_url": s.options.Ruler.FormatLink(tenant, fmt.Sprint("incidents/", result.ID), nil),
		}
		isPending = isPending || result.IsPending
	}
	for position, id := range response.IDs[:min(len(response.IDs), len(indexes))] {
		annotations[indexes[position]] = byID[id]
	}
	return annotations, isPending, err
}

// Webhook is a notification from Alertmanager.
type Webhook struct {
	Alerts                       []ruler.Notification
	ServiceLabel, BaselineOffset string // Optional.
}

// Receipt has the incidents of a Webhook, and a report for each that has a firing alert.
type Receipt struct {
	Incidents      []int             `json:"incidents"`
	Investigations []json.RawMessage `json:"investigations"`
}

// filterWebhookAlerts keeps each resolution of tenant, because release 0.5.0 has opened incidents for every severity.
// The ruler has already reported the episodes of an alert with ruler.MissedLabel.
func filterWebhookAlerts(alerts []ruler.Notification, tenant string) []ruler.Notification {
	return slices.DeleteFunc(alerts, func(alert ruler.Notification) bool {
		isForeign := cmp.Or(alert.Labels[ruler.TenantLabel], tenant) != tenant
		return isForeign || alert.Labels[ruler.MissedLabel] != "" || alert.EndsAt.IsZero() && !needsIncident(alert)
	})
}

// ReceiveWebhook returns once the reports are stored, so that Alertmanager repeats a notification that failed.
func (s *Service) ReceiveWebhook(ctx context.Context, tenant string, webhook Webhook) (Receipt, error) {
	receipt := Receipt{[]int{}, []json.RawMessage{}}
	observations, err := s.convertAlerts(ctx, tenant, filterWebhookAlerts(webhook.Alerts, tenant), webhook.ServiceLabel)
	if err != nil {
		return receipt, err
	}
	slices.SortStableFunc(observations, func(a, b observation) int { return strings.Compare(a.Service, b.Service) })
	response, err := notifyMethod.call(ctx, s, tenant, notifyRequest{observations, webhook.BaselineOffset, auth.GetKeyID(ctx), true})
	isListed := map[string]bool{}
	for index := 0; index < len(response.IDs) && err == nil; index++ {
		result := response.Outcomes[response.IDs[index]]
		if result.ID != 0 && !slices.Contains(receipt.Incidents, result.ID) {
			receipt.Incidents = append(receipt.Incidents, result.ID)
		}
		switch {
		case !observations[index].EndsAt.IsZero() || isListed[result.Report]:
		case result.Report == "":
			err = model.Errorf(model.CodeUnavailable, "incident id=%d has no report yet", result.ID)
		default:
			var content json.RawMessage
			content, err = s.options.Investigations.Results.Get(ctx, tenant, result.Report)
			receipt.Investigations, isListed[result.Report] = append(receipt.Investigations, content), true
		}
	}
	return receipt, err
}

const maxSummaryLength, maxQueryLength = 500, 2000

// convertAlerts takes the service from serviceLabel or, if that is "", from ruler.GetAlertService.
func (s *Service) convertAlerts(
	ctx context.Context, tenant string, alerts []ruler.Notification, serviceLabel string,
) ([]observation, error) {
	observations, now := make([]observation, len(alerts)), s.getTime()
	describedStarts := map[alertKey][]time.Time{} // The other alerts of a key get their texts from prepareObservations.
	for index, alert := range alerts {
		source := &observations[index]
		source.Name = shortenText(cmp.Or(alert.Labels[labels.AlertName], "unnamed"), maxTitleLength)
		source.Fingerprint = s.options.Ruler.ComputeFingerprint(alert.Labels)
		if source.Service = alert.Labels[serviceLabel]; serviceLabel == "" {
			source.Service = ruler.GetAlertService(&alert)
		}
		source.Service = shortenText(source.Service, maxSummaryLength)
		if source.StartsAt, source.EndsAt = alert.StartsAt.UTC(), alert.EndsAt.UTC(); source.StartsAt.Unix() <= 0 || source.StartsAt.After(now) {
			source.StartsAt = now
		}
		if !source.EndsAt.IsZero() && (source.EndsAt.Unix() <= 0 || source.EndsAt.After(now)) {
			source.EndsAt = now
		}
		const maxDescribedCount = 10
		if starts := describedStarts[source.getKey()]; source.EndsAt.IsZero() && len(starts) < maxDescribedCount &&
			!slices.ContainsFunc(starts, source.StartsAt.Equal) {
			describedStarts[source.getKey()] = append(starts, source.StartsAt)
			source.Query = shortenText(strings.TrimSpace(alert.Query), maxQueryLength)
			identity := labels.NewBuilder(s.options.Ruler.RemoveAddedLabels(alert.Labels))
			source.Labels = shortenText(identity.Del(labels.AlertName).Labels().String(), maxSummaryLength)
			source.Summary = shortenText(cmp.Or(alert.Annotations["summary"], alert.Annotations["description"]), maxSummaryLength)
		}
	}
	return observations, s.removeNamespaces(ctx, tenant, observations)
}

// removeNamespaces replaces each service that is the PromQL job of one, "namespace/service", by that service.
// A job of remote write with several slashes, or from before model.Version070, is itself the name of its service.
func (s *Service) removeNamespaces(ctx context.Context, tenant string, observations []observation) error {
	if !slices.ContainsFunc(observations, func(source observation) bool { return strings.Contains(source.Service, "/") }) {
		return nil
	}
	snapshot, err := s.options.Control.ResolveSnapshot(ctx, tenant, "")
	if err != nil {
		return err
	}
	times := model.TimeRange{Start: snapshot.Epoch.SealedAt - int64(model.Day), End: snapshot.Epoch.SealedAt}
	services, err := s.options.Investigations.ListServiceNames(ctx, snapshot, times)
	for index := range observations {
		for name, hasName := observations[index].Service, true; hasName; _, name, hasName = strings.Cut(name, "/") {
			if slices.Contains(services, name) {
				observations[index].Service = name
				break
			}
		}
	}
	return err
}
