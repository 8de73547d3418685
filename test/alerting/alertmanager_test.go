package alerting_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	commonmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

var alertmanagerPath = flag.String("alertmanager", "", "an Alertmanager binary, which replaces the mock")

// pager records the alerts that reach a person: through a real Alertmanager's webhook, or else directly.
type pager struct {
	alertmanagerURL string
	isUnavailable   atomic.Bool

	mutex  sync.Mutex
	alerts []commonmodel.Alert
}

// startPager makes a real Alertmanager call webhookURLs too.
func startPager(t *testing.T, webhookURLs ...string) *pager {
	p := startMockPager(t)
	if *alertmanagerPath != "" {
		p.alertmanagerURL = startAlertmanager(t, append(webhookURLs, p.alertmanagerURL+"/webhook"))
	}
	return p
}

// startMockPager records every notification that the store sends.
func startMockPager(t *testing.T) *pager {
	p, routes := &pager{}, http.NewServeMux()
	record := func(response http.ResponseWriter, request *http.Request) {
		if p.isUnavailable.Load() {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		var webhook struct{ Alerts []commonmodel.Alert }
		var destination any = &webhook
		if request.URL.Path != "/webhook" {
			destination = &webhook.Alerts
		}
		if json.NewDecoder(request.Body).Decode(destination) == nil { // A killed node truncates its request.
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.alerts = append(p.alerts, webhook.Alerts...)
		}
	}
	routes.HandleFunc("POST /api/v2/alerts", record)
	routes.HandleFunc("POST /webhook", record)
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	p.alertmanagerURL = server.URL
	return p
}

func startAlertmanager(t *testing.T, webhookURLs []string) string {
	directory, address := t.TempDir(), porttest.ReserveAddress(t)
	configuration := "route: {receiver: all, group_by: [alertname], group_wait: 0s, group_interval: 1s, repeat_interval: 1s}\n" +
		"receivers:\n- name: all\n  webhook_configs:\n"
	for _, webhookURL := range webhookURLs {
		configuration += "  - url: " + webhookURL + "\n"
	}
	configurationPath := filepath.Join(directory, "alertmanager.yaml")
	requireSuccess(t, os.WriteFile(configurationPath, []byte(configuration), 0o600))
	process := &devcluster.Process{Name: "alertmanager", LogFile: filepath.Join(directory, "log"), Argv: []string{
		*alertmanagerPath, "--config.file=" + configurationPath, "--storage.path=" + directory,
		"--web.listen-address=" + address, "--cluster.listen-address=",
	}}
	requireSuccess(t, process.Start())
	t.Cleanup(process.Kill)
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		return sendRequest(t, http.MethodGet, "http://"+address+"/-/ready", nil, nil)
	})
	return "http://" + address
}

// listAlerts returns the notifications that have all of expectedLabels and status.
func (p *pager) listAlerts(expectedLabels commonmodel.LabelSet, status commonmodel.AlertStatus) (matches []commonmodel.Alert) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, alert := range p.alerts {
		if alert.Labels.Merge(expectedLabels).Equal(alert.Labels) && alert.Status() == status {
			matches = append(matches, alert)
		}
	}
	return matches
}

// waitForAlert returns the first element of listAlerts.
func (p *pager) waitForAlert(t *testing.T, expectedLabels commonmodel.LabelSet, status commonmodel.AlertStatus) commonmodel.Alert {
	t.Helper()
	waittest.WaitUntil(t, waitTimeout, fmt.Sprint(expectedLabels, " is ", status), func() bool {
		return len(p.listAlerts(expectedLabels, status)) > 0
	})
	return p.listAlerts(expectedLabels, status)[0]
}
