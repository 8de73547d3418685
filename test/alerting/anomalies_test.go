package alerting_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestClearAnomalyNotifiesWithoutARule(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	cluster, _ := startCluster(t, fmt.Sprintf("rules: {evaluation_interval: 3s, alertmanagers: [%q], anomaly_tenants: [payments]}",
		pages.alertmanagerURL))
	fleet, err := loadgen.NewFleet(loadgen.Config{
		Seed: 3, ServiceCount: 4, HostCount: 16, SpansPerSecond: 100, LogsPerSecond: 50, SeriesPerHost: 40,
	})
	requireSuccess(t, err)
	now := time.Now()
	fault, err := fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: loadgen.ScenarioCanaryRelease, Onset: model.Time(now.Add(-3 * time.Minute).UnixNano()), AffectsAllSignals: true,
	})
	requireSuccess(t, err)
	runner, err := loadgen.NewRunner(fleet, loadgen.RunOptions{
		Client: client.Options{URLs: cluster.ListURLs(), Tenant: "payments"},
		GenerateOptions: loadgen.GenerateOptions{
			Times: model.TimeRange{Start: now.Add(-12 * time.Minute).UnixNano(), End: now.UnixNano()}, Incidents: []*loadgen.Incident{fault},
		},
	})
	requireSuccess(t, err)
	requireSuccess(t, runner.Run(t.Context()))
	service := fault.Causes[0].Service
	alertLabels := commonmodel.LabelSet{"alertname": "ServiceDegraded", "service": commonmodel.LabelValue(service), "epochstore_tenant": "payments"}
	waittest.WaitUntil(t, waitTimeout, "a notification has the cause", func() bool {
		return slices.ContainsFunc(pages.listAlerts(alertLabels, commonmodel.AlertFiring), func(alert commonmodel.Alert) bool {
			return strings.Contains(string(alert.Annotations["cause"]), service)
		})
	})
}
