package ruler

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/config"
)

// delayedTransport answers after the delay of a request's host, and records the GeneratorURL of its first alert.
type delayedTransport struct {
	delays   map[string]time.Duration
	mutex    sync.Mutex
	received map[string][]string
}

func (d *delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-time.After(d.delays[request.URL.Host]):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	var alerts []postedAlert
	if err := json.NewDecoder(request.Body).Decode(&alerts); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.received[request.URL.Host] = append(d.received[request.URL.Host], alerts[0].GeneratorURL)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestStalledAlertmanagerDoesNotDelayTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := config.Rules{Alertmanagers: []string{"http://stalled", "http://slow", "http://healthy"}}
		sender, err := newAlertSender(options, nil, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		transport := &delayedTransport{
			delays:   map[string]time.Duration{"stalled": time.Hour, "slow": 2200 * time.Millisecond},
			received: map[string][]string{},
		}
		sender.client = &http.Client{Transport: transport}
		queues, names := sender.newQueues(), []string{"a", "b", "c", "d", "e"}
		for _, name := range names {
			startTime := time.Now()
			err := queues.postAlerts(t.Context(), []postedAlert{{GeneratorURL: name}})
			if delay := time.Since(startTime); err != nil || delay > 0 {
				t.Errorf("request %q has error=%v after delay=%s", name, err, delay)
			}
			time.Sleep(transitionInterval)
		}
		time.Sleep(time.Minute)
		if err := queues[:1].postAlerts(t.Context(), []postedAlert{{}}); err == nil {
			t.Error("a request to only the stalled Alertmanager has succeeded")
		}
		transport.mutex.Lock()
		defer transport.mutex.Unlock()
		if slow := transport.received["slow"]; !slices.Equal(transport.received["healthy"], names) ||
			!slices.IsSorted(slow) || !slices.Contains(slow, "e") {
			t.Errorf("received=%v, expected all at healthy, and the last in order at slow", transport.received)
		}
	})
}
