package security_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/epochstore/epochstore/internal/auth"
)

const (
	// marker is in every record of the owner and in no request that reads them.
	marker  = "confidential"
	traceID = "0102030405060708090a0b0c0d0e0f10"
)

// ownerData identifies what the owner tenant has stored.
type ownerData struct {
	start, end              time.Time
	snapshot, investigation string
}

func (c *secureCluster) postJSON(path, body string) (fields struct{ ID string }) {
	c.t.Helper()
	apiCall := c.expectStatus(call{method: http.MethodPost, path: path, body: body, key: c.ownerKey}, http.StatusOK)
	requireSuccess(c.t, json.Unmarshal([]byte(apiCall.responseBody), &fields))
	return fields
}

func (c *secureCluster) storeOwnerData() ownerData {
	recordTime := time.Now().UTC().Truncate(time.Minute).Add(-2 * time.Minute)
	data := ownerData{start: recordTime.Add(-time.Minute), end: recordTime.Add(time.Minute)}
	c.postJSON("/api/v1/changes", `{"kind": "flag", "id": "`+marker+`", "time": "-1m"}`)
	c.expectStatus(call{method: http.MethodPut, path: "/api/v1/rule-files/" + marker, body: "groups: []", key: c.ownerKey},
		http.StatusOK)
	for index, service := range []string{"checkout", marker} {
		expand := strings.NewReplacer(
			"RESOURCE",
			`"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "`+service+`"}}]}`,
			"ATTRIBUTES", `"attributes": [{"key": "`+marker+`", "value": {"stringValue": "`+marker+
				`"}}, {"key": "note", "value": {"stringValue": "`+marker+`"}}]`,
			"IDS", fmt.Sprintf(`"traceId": %q, "spanId": "%016x"`, traceID, index+2),
			"PARENT", fmt.Sprintf("%016x", index+1),
			"TIME", strconv.FormatInt(recordTime.UnixNano(), 10), "MARKER", marker).Replace
		c.postJSON("/v1/logs",
			expand(`{"resourceLogs": [{RESOURCE, "scopeLogs": [{"logRecords": [{"timeUnixNano": TIME, ATTRIBUTES, `+
				`"body": {"stringValue": "MARKER"}}]}]}]}`))
		c.postJSON("/v1/traces", expand(`{"resourceSpans": [{RESOURCE, "scopeSpans": [{"spans": [
			{IDS, "parentSpanId": "PARENT", "name": "MARKER", "kind": 2,
			"startTimeUnixNano": TIME, "endTimeUnixNano": TIME}]}]}]}`))
		c.postJSON("/v1/metrics", expand(
			`{"resourceMetrics": [{RESOURCE, "scopeMetrics": [{"metrics": [{"name": "MARKER", "gauge": {"dataPoints": [
			{"timeUnixNano": TIME, "asInt": 1, ATTRIBUTES,
			"exemplars": [{"timeUnixNano": TIME, "asInt": 1, IDS}]}]}}]}]}]}`))
	}
	comparedRecords := fmt.Sprintf(`{"timeUnixNano": %d, "severityText": "WARN", "eventName": %q}, {"timeUnixNano": %[1]d}`,
		recordTime.Add(-time.Second).UnixNano(), marker)
	c.postJSON("/v1/logs", `{"resourceLogs": [{"scopeLogs": [{"logRecords": [`+
		strings.Join(slices.Repeat([]string{comparedRecords}, 10), ",")+`]}]}]}`)
	c.postJSON("/api/v1/admin/compact", "")
	data.snapshot = c.postJSON("/api/v1/snapshots", "").ID
	data.investigation = c.postJSON("/api/v1/investigations", "{"+data.formatWindow(`"current": {%s}`)+"}").ID
	c.expectStatus(call{method: http.MethodPost, path: "/api/v1/incidents", body: incidentBody, key: c.ownerKey}, http.StatusOK)
	return data
}

const incidentBody = `{"title": "` + marker + `"}`

func (d ownerData) formatWindow(format string) string {
	return fmt.Sprintf(format,
		fmt.Sprintf(`"start": %q, "end": %q`, d.start.Format(time.RFC3339), d.end.Format(time.RFC3339)))
}

// buildRead returns a valid request for a route with the read scope.
func (d ownerData) buildRead(r route) call {
	start, end := d.start.Format(time.RFC3339), d.end.Format(time.RFC3339)
	parameters, id, body := url.Values{}, d.snapshot, ""
	switch pattern := r.pattern; {
	case strings.HasPrefix(pattern, "/prometheus/"):
		parameters = url.Values{"query": {`{job=~".+"}`}, "match[]": {`{job=~".+"}`}, "time": {end}, "start": {start},
			"end": {end}, "step": {"60"}}
	case strings.HasPrefix(pattern, "/loki/"):
		selector := `{service_name=~".+"}`
		parameters = url.Values{
			"query": {selector}, "match[]": {selector}, "time": {end}, "start": {start}, "end": {end},
		}
		if strings.HasSuffix(pattern, "/query") {
			parameters.Set("query", "count_over_time("+selector+"[5m])")
		}
	case strings.HasPrefix(pattern, "/jaeger/"):
		parameters, id = url.Values{"service": {"checkout"}, "query.service_name": {"checkout"},
			"query.start_time_min": {start}, "query.start_time_max": {end}}, traceID
	case strings.HasPrefix(pattern, "/api/v1/investigations/"):
		id = d.investigation
	case pattern == "/api/v1/query" || pattern == "/api/v1/export":
		body = d.formatWindow(`{"signal": "logs", %s}`)
	case pattern == "/api/v1/compare":
		body = d.formatWindow(`{"signal": "logs", %s, "selection": {"filter": [{"field": "severity", "op": "=", "value": "warn"}]}}`)
	case pattern == "/mcp":
		return call{
			method: r.method, path: pattern,
			header: http.Header{"Accept": {"application/json, text/event-stream"}, "Content-Type": {"application/json"}},
			body: d.formatWindow(`{"jsonrpc": "2.0", "id": 1, "method": "tools/call", ` +
				`"params": {"name": "query", "arguments": {"signal": "logs", %s}}}`),
		}
	case pattern == "/api/v1/investigations" && r.method == http.MethodPost:
		body = d.formatWindow(`{"current": {%s}}`)
	case strings.HasPrefix(pattern, "/api/v1/incidents"):
		if id = "1"; r.method != http.MethodGet {
			body = map[string]string{http.MethodPost: `{"title": "a"}`, http.MethodPatch: `{"note": "a"}`}[r.method]
		}
	case r == ruleUploadRoute:
		body = "groups: [{name: " + marker + ", rules: [{record: one, expr: vector(1), labels: {job: a}}]}]"
	case pattern == "/api/v1/alertmanager":
		body = `{"alerts": [{"status": "firing", "labels": {"service": "checkout"}}]}`
	}
	labelName := "note"
	if strings.HasPrefix(r.pattern, "/loki/api/v1/label/") {
		labelName = "service_name"
	}
	path := strings.NewReplacer("{id}", id, "{name}", labelName, "{service}", "checkout").Replace(r.pattern)
	return call{method: r.method, path: path + "?" + parameters.Encode(), body: body}
}

// The last path elements of the routes that are exceptions in TestTenantsAreIsolated.
var (
	// unsentRoutes are a WebSocket, which has its own test, and the error for unknown paths.
	unsentRoutes = []string{"tail", "{name...}"}
	// routesWithoutSnapshot read no epoch that the client selects.
	routesWithoutSnapshot = []string{
		"mcp", "buildinfo", "rules", "alerts", "snapshots", "alertmanager", "investigations", "rule-files", "rule-files/{name}",
		"incidents", "incidents/{id}", "incidents/{id}/markdown", "usage",
	}
	// routesWithoutRecords return no text of any record.
	routesWithoutRecords = []string{
		"buildinfo", "alerts", "snapshots", "snapshots/{id}", "alertmanager", "investigations",
		"stats", "loki/api/v1/labels",
	}
)

func (r route) isAnyOf(suffixes []string) bool {
	return slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(r.pattern, "/"+suffix) })
}

// TestTenantsAreIsolated sends each read as the owner first, so that the other tenant meets filled caches.
// It also checks the native API's routes and responses against the OpenAPI description.
func TestTenantsAreIsolated(t *testing.T) {
	cluster := newSecureCluster(t)
	readKey := cluster.createKey(ownerTenant, auth.ScopeRead)
	cluster.start()
	data, routes, description := cluster.storeOwnerData(), cluster.listRoutes(), cluster.loadDescription()
	checkRoutesAreDescribed(t, description, routes)
	// The release of the snapshot must come last.
	slices.SortStableFunc(routes, func(a, b route) int { return -strings.Compare(a.method, b.method) })
	for _, route := range routes {
		if route.getExpectedScope() != auth.ScopeRead || route.isAnyOf(unsentRoutes) {
			continue
		}
		read := data.buildRead(route)
		isAddressedByID := strings.HasPrefix(route.pattern, "/api/v1/") && strings.Contains(route.pattern, "{id}") &&
			!strings.Contains(route.pattern, "/incidents/") // Each tenant numbers its own.
		withSnapshot := read
		withSnapshot.key, withSnapshot.header = cluster.otherKey, http.Header{"X-Snapshot-Id": {data.snapshot}}
		if !route.isAnyOf(routesWithoutSnapshot) || route == investigationRoute {
			checkResponse(t, description, route, cluster.expectStatus(withSnapshot, http.StatusNotFound))
		}
		read.key = cluster.ownerKey
		ownerResponse := cluster.expectStatus(read, http.StatusOK)
		checkResponse(t, description, route, ownerResponse)
		if route.pattern == ruleUploadRoute.pattern && route.method != http.MethodGet {
			read.key = readKey
			cluster.expectStatus(read, http.StatusForbidden)
			continue
		}
		if !strings.Contains(ownerResponse.responseBody, marker) && !route.isAnyOf(routesWithoutRecords) && route != newIncidentRoute {
			t.Errorf("%s %s did not return the owner's records: %.300s",
				route.method, read.path, ownerResponse.responseBody)
		}
		read.key = cluster.otherKey
		other := cluster.send(read)
		if strings.Contains(other.responseBody, marker) ||
			strings.Contains(other.responseBody, data.investigation) && !isAddressedByID ||
			isAddressedByID && other.response.StatusCode != http.StatusNotFound {
			t.Errorf("%s %s returned the owner's data to another tenant: %.300s",
				route.method, read.path, other.responseBody)
		}
	}
	for _, route := range []route{
		{http.MethodGet, "/api/v1/admin/audit"}, {http.MethodGet, "/api/v1/admin/status"}, {http.MethodPost, "/api/v1/admin/init"},
		{http.MethodPost, "/api/v1/admin/backup"},
		{http.MethodPost, "/api/v1/admin/restore"}, {http.MethodDelete, "/api/v1/admin/caches"},
	} {
		checkResponse(t, description, route,
			cluster.send(call{method: route.method, path: route.pattern, key: cluster.ownerKey}))
	}
}

var (
	investigationRoute = route{http.MethodPost, "/api/v1/investigations"}
	newIncidentRoute   = route{http.MethodPost, "/api/v1/incidents"}
	ruleUploadRoute    = route{http.MethodPut, "/api/v1/rule-files/{name}"}
)

func (c *secureCluster) loadDescription() *openapi3.T {
	specResponse := c.expectStatus(call{method: http.MethodGet, path: "/api/v1/openapi.yaml"}, http.StatusOK)
	description, err := openapi3.NewLoader().LoadFromData([]byte(specResponse.responseBody))
	requireSuccess(c.t, err)
	requireSuccess(c.t, description.Validate(c.t.Context()))
	return description
}

func checkRoutesAreDescribed(t *testing.T, description *openapi3.T, routes []route) {
	unservedRoutes := map[route]bool{}
	for pattern, item := range description.Paths.Map() {
		for method := range item.Operations() {
			unservedRoutes[route{method, pattern}] = true
		}
	}
	for _, servedRoute := range routes {
		if strings.HasPrefix(servedRoute.pattern, "/api/v1/") && !unservedRoutes[servedRoute] {
			t.Errorf("the description lacks route=%v", servedRoute)
		}
		delete(unservedRoutes, servedRoute)
	}
	if len(unservedRoutes) > 0 {
		t.Errorf("the server lacks routes=%v", slices.Collect(maps.Keys(unservedRoutes)))
	}
}

func checkResponse(t *testing.T, description *openapi3.T, r route, apiCall call) {
	item := description.Paths.Value(r.pattern)
	if item == nil {
		return
	}
	input := &openapi3filter.ResponseValidationInput{
		Status: apiCall.response.StatusCode, Header: apiCall.response.Header,
		RequestValidationInput: &openapi3filter.RequestValidationInput{
			Request: apiCall.request, Route: &routers.Route{
				Spec: description, PathItem: item, Method: r.method, Operation: item.GetOperation(r.method),
			},
		},
	}
	err := openapi3filter.ValidateResponse(t.Context(), input.SetBodyBytes([]byte(apiCall.responseBody)))
	if err != nil {
		t.Errorf("the response of %v differs from the description: %.600v", r, err)
	}
}
