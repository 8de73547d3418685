package ruler

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	commonconfig "github.com/prometheus/common/config"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/config"
)

const (
	// TenantLabel names the tenant of an alert, unless that is the default one. No rule can set it.
	TenantLabel = "epochstore_tenant"
	// A request to Alertmanager has the limits of Prometheus.
	maxPostedAlertCount, postTimeout = 256, 10 * time.Second
	alertsPath                       = "/api/v2/alerts"
)

// postedAlert is an element of a request to alertsPath.
type postedAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations,omitempty"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL"`

	isRepeated, isResolved bool
}

// alertSender sends alerts to the configured Alertmanagers. Unlike the notifier of Prometheus, it returns the outcome.
type alertSender struct {
	client                  *http.Client
	targets                 []*url.URL
	externalURL             *url.URL // Empty if it is not configured.
	sentCounts, errorCounts *prometheus.CounterVec
	logger                  *slog.Logger
	hasCatalog              func() bool // Whether this node would know of a new owner of its alerts.
}

func newAlertSender(
	options config.Rules, dial commonconfig.DialContextFunc, registerer prometheus.Registerer, logger *slog.Logger,
) (*alertSender, error) {
	newCounter := func(name, help string) *prometheus.CounterVec {
		return promauto.With(registerer).NewCounterVec(
			prometheus.CounterOpts{Name: name, Help: help}, []string{"alertmanager"})
	}
	externalURL, err := url.Parse(strings.TrimRight(options.ExternalURL, "/"))
	if err != nil {
		return nil, err
	}
	sender := &alertSender{
		externalURL: externalURL, logger: logger,
		sentCounts:  newCounter("prometheus_notifications_sent_total", "Alerts that Alertmanager has accepted."),
		errorCounts: newCounter("prometheus_notifications_errors_total", "Alerts in failed requests to Alertmanager."),
	}
	for _, text := range options.Alertmanagers {
		address, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		address.Path, address.RawPath = strings.TrimSuffix(address.Path, alertsPath), ""
		sender.targets = append(sender.targets, address.JoinPath(alertsPath))
		sender.getCounters(sender.targets[len(sender.targets)-1]) // They start at zero.
	}
	sender.client, err = commonconfig.NewClientFromConfig(commonconfig.DefaultHTTPClientConfig, "alertmanager",
		commonconfig.WithDialContextFunc(dial))
	return sender, err
}

func (s *alertSender) getCounters(target *url.URL) (sentCount, errorCount prometheus.Counter) {
	address := *target
	address.User = nil
	return s.sentCounts.WithLabelValues(address.String()), s.errorCounts.WithLabelValues(address.String())
}

// postBatches stops at the first batch of alerts that fails.
func (s *alertSender) postBatches(ctx context.Context, target *url.URL, alerts []postedAlert) (err error) {
	defer admission.RecoverPanic(&err)
	for batch := range slices.Chunk(s.removeUnconfirmedAlerts(ctx, target, alerts), maxPostedAlertCount) {
		if err := s.postBatch(ctx, target, batch); err != nil {
			return err
		}
	}
	return nil
}

// postBatch returns nil unless a retry can help.
func (s *alertSender) postBatch(ctx context.Context, target *url.URL, batch []postedAlert) error {
	sentCount, errorCount := s.getCounters(target)
	status, err := s.sendRequest(ctx, target, batch)
	if err == nil && status/100 == 2 {
		sentCount.Add(float64(len(batch)))
		return nil
	}
	err = cmp.Or(err, fmt.Errorf("status=%d", status))
	errorCount.Add(float64(len(batch)))
	s.logger.Warn("a request to Alertmanager failed", "alertmanager", target.Host, "error", err)
	if status == http.StatusBadRequest { // Alertmanager has stored the valid alerts.
		return nil
	}
	return err
}

func (s *alertSender) sendRequest(ctx context.Context, target *url.URL, batch []postedAlert) (status int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	body, err := json.Marshal(batch)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := s.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

// getTenantLabel returns "" for the default tenant.
func getTenantLabel(tenant string) string {
	if tenant == auth.DefaultTenant {
		return ""
	}
	return tenant
}

// FormatLink returns the URL of a view of the web UI, on this node unless an external URL is configured.
func (s *Service) FormatLink(tenant, view string, parameters url.Values) string {
	base, allParameters := s.sender.externalURL.String(), url.Values{}
	if self := s.options.Control.State().GetNode(s.options.Control.Self().ID); base == "" && self != nil {
		base = self.URL
	}
	if maps.Copy(allParameters, parameters); getTenantLabel(tenant) != "" {
		allParameters.Set("tenant", tenant)
	}
	return strings.TrimSuffix(base+"/#/"+view+"?"+allParameters.Encode(), "?")
}

func (s *Service) convertNotifications(tenant string, notifications []Notification) []postedAlert {
	alerts, now := make([]postedAlert, len(notifications)), s.getTime()
	for index, source := range notifications {
		source = source.addDelay(now)
		builder := labels.NewBuilder(labels.FromMap(s.options.Config.ExternalLabels))
		for name, value := range source.Labels {
			builder.Set(name, value)
		}
		alerts[index] = postedAlert{
			Labels: builder.Set(TenantLabel, getTenantLabel(tenant)).Labels().Map(), Annotations: source.Annotations,
			StartsAt: source.StartsAt, EndsAt: cmp.Or(source.EndsAt, now.Add(4*ResendInterval)),
			isRepeated: source.isRepeated, isResolved: !source.EndsAt.IsZero(),
			GeneratorURL: s.FormatLink(tenant, "alerts", url.Values{"search": {source.Labels[labels.AlertName]}}),
		}
		if source.Labels[MissedLabel] != "" {
			alerts[index].EndsAt = now.Add(missedLifetime)
		}
		if source.Query == "" {
			alerts[index].GeneratorURL = s.FormatLink(tenant, "services", nil)
		}
	}
	return alerts
}
