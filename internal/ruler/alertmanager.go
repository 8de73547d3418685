package ruler

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	commonconfig "github.com/prometheus/common/config"
	commonmodel "github.com/prometheus/common/model"
	promconfig "github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/config"
)

const (
	// TenantLabel names the tenant of an alert, unless that is the default one. No rule can set it.
	TenantLabel = "epochstore_tenant"
	// alertQueueCapacity is per Alertmanager. The oldest alerts are dropped, and sent again after ResendInterval.
	alertQueueCapacity = 100_000
)

// alertSender sends alerts to the configured Alertmanagers.
type alertSender struct {
	manager     *notifier.Manager
	targets     map[string][]*targetgroup.Group
	externalURL *url.URL // Empty if it is not configured.
}

func newAlertSender(options config.Rules, registerer prometheus.Registerer, logger *slog.Logger) (*alertSender, error) {
	externalURL, err := url.Parse(strings.TrimRight(options.ExternalURL, "/"))
	if err != nil {
		return nil, err
	}
	sender := &alertSender{
		manager: notifier.NewManager(&notifier.Options{QueueCapacity: alertQueueCapacity, Registerer: registerer},
			commonmodel.UTF8Validation, logger),
		targets: map[string][]*targetgroup.Group{}, externalURL: externalURL,
	}
	configuration := promconfig.Config{GlobalConfig: promconfig.GlobalConfig{ExternalLabels: labels.FromMap(options.ExternalLabels)}}
	for index, text := range options.Alertmanagers {
		address, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		target := promconfig.DefaultAlertmanagerConfig
		target.Scheme, target.PathPrefix = address.Scheme, strings.TrimSuffix(address.Path, "/api/v2/alerts")
		if password, _ := address.User.Password(); address.User != nil {
			target.HTTPClientConfig.BasicAuth = &commonconfig.BasicAuth{
				Username: address.User.Username(), Password: commonconfig.Secret(password),
			}
		}
		configuration.AlertingConfig.AlertmanagerConfigs = append(configuration.AlertingConfig.AlertmanagerConfigs, &target)
		sender.targets[fmt.Sprint("config-", index)] = []*targetgroup.Group{{ // The key is that of AlertmanagerConfigs.ToMap.
			Targets: []commonmodel.LabelSet{{commonmodel.AddressLabel: commonmodel.LabelValue(address.Host)}},
		}}
	}
	return sender, sender.manager.ApplyConfig(&configuration)
}

func (s *alertSender) run(ctx context.Context) {
	targets := make(chan map[string][]*targetgroup.Group, 1)
	targets <- s.targets
	context.AfterFunc(ctx, s.manager.Stop)
	s.manager.Run(targets)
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

// queueAlerts sends notifications to the Alertmanagers without waiting.
func (s *Service) queueAlerts(tenant string, notifications []Notification) {
	alerts, expiry := make([]*notifier.Alert, len(notifications)), s.getTime().Add(4*ResendInterval)
	for index, source := range notifications {
		alerts[index] = &notifier.Alert{
			Labels:      labels.NewBuilder(labels.FromMap(source.Labels)).Set(TenantLabel, getTenantLabel(tenant)).Labels(),
			Annotations: labels.FromMap(source.Annotations), StartsAt: source.StartsAt, EndsAt: cmp.Or(source.EndsAt, expiry),
			GeneratorURL: s.FormatLink(tenant, "alerts", url.Values{"search": {source.Labels[labels.AlertName]}}),
		}
		if source.Query == "" {
			alerts[index].GeneratorURL = s.FormatLink(tenant, "services", nil)
		}
	}
	s.sender.manager.Send(alerts...)
}
