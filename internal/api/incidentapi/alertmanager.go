package incidentapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/incident"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler"
)

// webhookAlert is an alert of Alertmanager's webhook payload. Other senders imitate that loosely, so only the status and the
// labels must have its types.
type webhookAlert struct {
	Status                                      string
	Labels                                      map[string]string
	Annotations, StartsAt, EndsAt, GeneratorURL any
}

func getText(value any) string {
	text, _ := value.(string)
	return text
}

func (a *webhookAlert) convert() ruler.Notification {
	result := ruler.Notification{Labels: a.Labels, Annotations: map[string]string{}}
	annotations, _ := a.Annotations.(map[string]any)
	for name, value := range annotations {
		result.Annotations[name] = getText(value)
	}
	if address, err := url.Parse(getText(a.GeneratorURL)); err == nil {
		result.Query = address.Query().Get("g0.expr")
	}
	result.StartsAt, _ = time.Parse(time.RFC3339, getText(a.StartsAt)) // The zero time means now.
	if a.Status == "resolved" {
		if result.EndsAt, _ = time.Parse(time.RFC3339, getText(a.EndsAt)); result.EndsAt.IsZero() {
			result.EndsAt = time.Now()
		}
	}
	return result.RemoveDelay()
}

func (h handlers) receiveAlerts(request *http.Request) (any, error) {
	body, err := api.ReadBody(request)
	if err != nil {
		return nil, err
	}
	var payload struct{ Alerts []webhookAlert }
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), &payload); err != nil || payload.Alerts == nil {
		return nil, model.Errorf(model.CodeInvalidArgument, "the body is not an Alertmanager webhook payload with an alerts array")
	}
	parameters := request.URL.Query()
	webhook := incident.Webhook{ServiceLabel: parameters.Get("service_label"), BaselineOffset: parameters.Get("baseline_offset")}
	if _, err := model.ParseDuration(webhook.BaselineOffset); err != nil && webhook.BaselineOffset != "" {
		return nil, model.Errorf(model.CodeInvalidArgument, "baseline_offset=%.80q: %v", webhook.BaselineOffset, err)
	}
	for index := range payload.Alerts {
		webhook.Alerts = append(webhook.Alerts, payload.Alerts[index].convert())
	}
	return h.service.ReceiveWebhook(request.Context(), api.GetTenant(request), webhook)
}
