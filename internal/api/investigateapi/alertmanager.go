package investigateapi

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/model"
)

// maxAlertServices is the most services of one notification that are investigated separately. More are investigated as
// the whole tenant, since they probably share a cause.
const maxAlertServices = 8

// serviceLabels lists the alert labels that can name the service, in order of precedence.
var serviceLabels = []string{"service", "service_name", "service.name", "app", "job"}

// notification is the part of Alertmanager's webhook payload that selects the investigations.
type notification struct {
	Alerts []struct {
		Status string            `json:"status"`
		Labels map[string]string `json:"labels"`
	} `json:"alerts"`
}

// listFiringAlerts returns the name and the service of each firing alert. The service "" stands for the whole tenant.
func (n *notification) listFiringAlerts(labels []string) (names, services []string) {
	for _, alert := range n.Alerts {
		if alert.Status == "resolved" {
			continue
		}
		service := ""
		if index := slices.IndexFunc(labels, func(label string) bool { return alert.Labels[label] != "" }); index >= 0 {
			service = alert.Labels[labels[index]]
		}
		names, services = append(names, cmp.Or(alert.Labels["alertname"], "unnamed")), append(services, service)
	}
	if len(listDistinct(services)) > maxAlertServices {
		clear(services)
	}
	return names, services
}

func listDistinct(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// receiveAlerts investigates the service of each firing alert. It answers once the results are stored, so that
// Alertmanager repeats a notification that failed.
func (h handlers) receiveAlerts(writer http.ResponseWriter, request *http.Request) error {
	body, err := api.ReadBody(request)
	if err != nil {
		return err
	}
	var webhook notification
	if err := json.Unmarshal(body, &webhook); err != nil || webhook.Alerts == nil {
		return model.Errorf(model.CodeInvalidArgument,
			"the body is not an Alertmanager webhook payload with an alerts array")
	}
	labels := serviceLabels
	if label := request.URL.Query().Get("service_label"); label != "" {
		labels = []string{label}
	}
	alertNames, alertServices := webhook.listFiringAlerts(labels)
	if err := h.removeNamespaces(request, alertServices); err != nil {
		return err
	}
	alertsByService := map[string][]string{}
	for index, service := range alertServices {
		alertsByService[service] = append(alertsByService[service], alertNames[index])
	}
	services := listDistinct(alertServices)
	results := make([]json.RawMessage, len(services))
	investigateService := func(ctx context.Context, index int) (err error) {
		results[index], err = h.service.Investigate(ctx, api.GetTenant(request), investigate.Request{
			Service: services[index], Alerts: listDistinct(alertsByService[services[index]]),
			BaselineOffset: request.URL.Query().Get("baseline_offset"),
		})
		return err
	}
	if err := admission.ForEach(request.Context(), len(services), len(services), investigateService); err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, map[string]any{"investigations": results})
}

// removeNamespaces replaces each of names that is the PromQL job of a service, "namespace/service", by that service.
// A job of remote write is itself the name of its service, with any slashes.
func (h handlers) removeNamespaces(request *http.Request, names []string) error {
	if !slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "/") }) {
		return nil
	}
	snapshot, err := h.router.ResolveSnapshot(request, "")
	if err != nil {
		return err
	}
	times := model.TimeRange{Start: snapshot.Epoch.SealedAt - int64(24*time.Hour), End: snapshot.Epoch.SealedAt}
	services, err := h.service.ListServiceNames(request.Context(), snapshot, times)
	for index, name := range names {
		for hasName := name != ""; hasName; _, name, hasName = strings.Cut(name, "/") {
			if slices.Contains(services, name) {
				names[index] = name
				break
			}
		}
	}
	return err
}
