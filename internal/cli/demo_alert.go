package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
)

// demoRules covers both naming conventions of the simulated services.
const demoRules = `groups:
- name: demo
  interval: 2s
  rules:
  - record: service:errors:ratio1m
    expr: |
      sum by (service_name) (rate(http_server_errors_total[1m])) / sum by (service_name) (rate(http_server_requests_total[1m]))
      or sum by (service_name) (rate(request_errors_total[1m])) / sum by (service_name) (rate(requests_total[1m]))
  - alert: RequestsFailing
    expr: service:errors:ratio1m > 0.01
    annotations:
      summary: "{{ $labels.service_name }} fails {{ $value | humanizePercentage }} of its requests."
`

// waitForAlert loads demoRules, and returns the incident of their first alert once that has been investigated.
func (d *demo) waitForAlert(ctx context.Context) (client.Incident, error) {
	const timeout, pollInterval = 5 * time.Minute, 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := d.client.PutRuleFile(ctx, "demo.yaml", "", []byte(demoRules))
	for ; err == nil; err = admission.Sleep(ctx, pollInterval) {
		if incident, _ := d.client.GetIncident(ctx, 1); len(incident.Reports) > 0 { // At first it does not exist.
			return incident, nil
		}
	}
	return client.Incident{}, fmt.Errorf("wait for an alert: %w", err)
}

// exportIncident adds result to the incident id, holds its snapshot, and returns the page for a hand-over.
func (d *demo) exportIncident(ctx context.Context, id int, result *client.Investigation) (string, error) {
	if _, err := d.client.UpdateIncident(ctx, id, client.IncidentUpdate{
		Author: "demo", Report: result.ID, Note: "Compared the last 5 minutes with the same time 3 weeks ago.", Hold: "7d",
	}); err != nil {
		return "", err
	}
	return d.client.ExportIncident(ctx, id)
}
