package ruler

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/config"
)

func TestNodeWithoutTheCatalogContradictsNoOtherOwner(t *testing.T) {
	for _, testCase := range []struct {
		hasCatalog bool
		listStatus int
		expected   string
	}{
		{true, http.StatusOK, "[active ended new refired]"},
		{false, http.StatusOK, "[active new]"},
		{false, http.StatusNotFound, "[active ended new]"},
	} {
		requests := make(chan []postedAlert, 1)
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				response.WriteHeader(testCase.listStatus)
				fmt.Fprint(response, `[{"labels": {"alertname": "active"}}, {"labels": {"alertname": "refired"}}]`)
				return
			}
			var alerts []postedAlert
			if err := json.NewDecoder(request.Body).Decode(&alerts); err != nil {
				t.Error(err)
			}
			requests <- alerts
		}))
		t.Cleanup(server.Close)
		sender, err := newAlertSender(config.Rules{Alertmanagers: []string{server.URL}}, nil, prometheus.NewRegistry(),
			slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		sender.hasCatalog = func() bool { return testCase.hasCatalog }
		delivery, _, _ := newTestDelivery()
		delivery.post = func(ctx context.Context, _ string, notifications []Notification) error {
			var alerts []postedAlert
			for _, source := range notifications {
				alerts = append(alerts, postedAlert{
					Labels: source.Labels, isRepeated: source.isRepeated, isResolved: !source.EndsAt.IsZero(),
				})
			}
			return sender.newQueues().postAlerts(ctx, alerts)
		}
		delivery.advanceDelivered(deliveryTimes{Alertmanager: 2})
		delivery.Send(t.Context(), []Notification{
			newEpisode("active", 1, 0), newEpisode("ended", 1, 0), newEpisode("refired", 1, 2), newEpisode("new", 3, 0),
		}, convertMillis(3))
		var names []string
		for _, current := range <-requests {
			names = append(names, current.Labels["alertname"])
		}
		if fmt.Sprint(names) != testCase.expected {
			t.Errorf("case=%+v has posted alerts=%v", testCase, names)
		}
	}
}
