package main

import (
	"fmt"
	"net/http"
	"strconv"
	"time"
)

const (
	apiRecordedSamples = "recorded_samples"
	recordedName       = "promise:time"
	ruleInterval       = 2 * time.Second
)

// buildAlertingRequest returns a request of the tenant that has the rules and the incident.
func (w *workload) buildAlertingRequest(api, method, path string, body object) request {
	var encodedBody []byte
	if body != nil {
		encodedBody = encodeJSON(body)
	}
	return buildRead(&snapshot{tenant: w.tenant + "-alerting"}, api, method, path, encodedBody)
}

// runRules loads a recording rule and an alert whose condition always holds, and reads their results during the load.
func (w *workload) runRules() {
	w.sendWithRetries(w.buildAlertingRequest("rule_file", http.MethodPut, "/api/v1/rule-files/check?language=promql",
		object{"groups": []object{{"name": "check", "interval": ruleInterval.String(), "rules": []object{
			{"record": recordedName, "expr": "vector(time())"},
			{"alert": "Always", "expr": "vector(1)", "for": "30s", "labels": object{"severity": "none"}},
		}}}}))
	var activeDigest string
	for ; time.Now().Before(w.loadDeadline); time.Sleep(ruleInterval) {
		w.readRecordedSamples()
		alerts := w.buildAlertingRequest("alerts", http.MethodGet, "/prometheus/api/v1/alerts", nil)
		alerts.ExpectedDigest = activeDigest // A failover neither ends the alert nor restarts its `for`.
		w.send(withParser(alerts, func(historyEvent *event, decodedResponse struct {
			Data struct {
				Alerts []struct{ ActiveAt time.Time }
			}
		},
		) error {
			historyEvent.Digest = computeDigest(encodeJSON(decodedResponse.Data.Alerts))
			if activeDigest == "" && len(decodedResponse.Data.Alerts) > 0 {
				activeDigest = historyEvent.Digest
			}
			return nil
		}))
	}
}

func (w *workload) readRecordedSamples() {
	samples := w.buildAlertingRequest(apiRecordedSamples, http.MethodPost, "/api/v1/query", object{
		"signal": "metrics", "fields": []string{"value"}, "limit": 100_000,
		"filter": []object{{"field": "name", "op": "=", "value": recordedName}},
	})
	w.send(withParser(samples, func(historyEvent *event, decodedResponse struct{ Rows []struct{ Time time.Time } }) error {
		historyEvent.Progression = &progression{Step: ruleInterval.Milliseconds()}
		for _, row := range decodedResponse.Rows {
			historyEvent.Progression.Values = append(historyEvent.Progression.Values, row.Time.UnixMilli())
		}
		return nil
	}))
}

// runIncidentNotes adds the notes 1, 2, 3, … to an incident. It sends each one twice, and then reads the incident.
func (w *workload) runIncidentNotes() {
	type incident struct {
		ID       int64
		Timeline []struct{ Kind, Text string }
	}
	var path string
	w.sendWithRetries(withParser(w.buildAlertingRequest("incident", http.MethodPost, "/api/v1/incidents",
		object{"title": "check", "request_id": "check"}), func(_ *event, createdIncident incident) error {
		path = fmt.Sprint("/api/v1/incidents/", createdIncident.ID)
		return nil
	}))
	for number := int64(1); path != "" && time.Now().Before(w.loadDeadline); number++ {
		text := strconv.FormatInt(number, 10)
		note := w.buildAlertingRequest("note", http.MethodPatch, path, object{"note": text, "request_id": text})
		for _, sentRequest := range []request{note, note, w.buildAlertingRequest("incident", http.MethodGet, path, nil)} {
			w.sendWithRetries(withParser(sentRequest, func(historyEvent *event, decodedIncident incident) error {
				historyEvent.Progression = &progression{Step: 1, ExpectedCount: number}
				for _, entry := range decodedIncident.Timeline {
					if entry.Kind == "note" {
						historyEvent.Progression.Values = append(historyEvent.Progression.Values, parseInteger(entry.Text))
					}
				}
				return nil
			}))
		}
		time.Sleep(ruleInterval)
	}
}
