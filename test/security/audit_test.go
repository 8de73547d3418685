package security_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/waittest"
)

// waitForAuditRecord returns the newest record of request that has ended. It asks another node than send does.
func (c *secureCluster) waitForAuditRecord(request client.AuditRequest) (record client.AuditRecord) {
	c.t.Helper()
	connection := c.connect(c.nodes[1])
	defer connection.Close()
	waittest.WaitForSuccess(c.t, time.Minute, func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second) // The client retries until then.
		defer cancel()
		page, err := connection.ListAuditRecords(ctx, request)
		if err != nil || len(page.Records) == 0 || page.Records[0].Outcome == client.AuditStarted {
			return fmt.Errorf("request=%+v has page=%+v, error=%v", request, page, err) //nolint:errorlint // It can be nil.
		}
		record = page.Records[0]
		return nil
	})
	return record
}

func TestAuditRecordsWhoDidWhat(t *testing.T) {
	c := newSecureCluster(t)
	provider := c.addProvider()
	readKey, err := auth.CreateKey(c.keysFile, "grafana", ownerTenant, []auth.Scope{auth.ScopeRead})
	requireSuccess(t, err)
	c.start()
	data, token := c.storeOwnerData(), provider.SignToken(newUserClaims("asha", "owner-read"))
	const card, erasedValue = "4111 1111 1111 1111", "to-be-erased"

	export := c.expectStatus(call{method: http.MethodPost, path: "/api/v1/export", key: token,
		body: data.formatWindow(`{"signal": "logs", "snapshot": "` + data.snapshot + `", %s}`)}, http.StatusOK)
	search := url.Values{"query": {fmt.Sprintf(`{service_name="checkout"} |= %q != %q != %q`, card, c.otherKey, token)}}
	c.expectStatus(call{method: http.MethodGet, path: "/loki/api/v1/query_range?" + search.Encode(), key: readKey}, http.StatusOK)
	c.expectStatus(call{method: http.MethodPost, path: "/api/v1/query", key: readKey, body: `{"signal": "` + card + `"}`}, http.StatusBadRequest)
	c.expectStatus(call{method: http.MethodGet, path: "/api/v1/admin/audit", key: readKey}, http.StatusForbidden)
	c.expectStatus(call{method: http.MethodGet, path: "/api/v1/admin/audit?search=" + erasedValue + "&" + erasedValue, key: c.ownerKey},
		http.StatusBadRequest)
	for path, method := range map[string]string{
		"erasures": http.MethodPost, "erasures/preview": http.MethodPost, "tenants/other/redaction": http.MethodPut,
	} {
		for _, key := range []string{readKey, c.ownerKey} { // The error quotes the unknown field.
			c.send(call{method: method, path: "/api/v1/admin/" + path, key: key, body: `{"` + erasedValue + `": 1}`})
		}
	}
	c.expectStatus(call{method: http.MethodPost, path: "/api/v1/admin/erasures/" + erasedValue + "/cancel", key: c.ownerKey}, http.StatusNotFound)
	c.postJSON("/api/v1/admin/erasures/preview", `{"tenant": "other", "rules": [{"value": "`+erasedValue+`"}]}`)
	c.expectRefusal(call{method: http.MethodPost, path: grpcPathPrefix + "proto.collector.logs.v1.LogsService/Export", key: "wrong-secret"},
		http.StatusUnauthorized)
	c.expectStatus(call{method: http.MethodPost, path: "/ui/sign-in/finish", body: `{"state": "forged"}`,
		header: http.Header{api.SessionHeader: {"true"}}}, http.StatusUnauthorized)
	c.send(call{method: http.MethodPost, path: "/api/v1/admin/retire", body: `{"name": "host-7"}`, key: c.ownerKey})
	tail, response, err := (&websocket.Dialer{TLSClientConfig: c.clientTLS.Clone()}).Dial("wss://"+c.nodes[0].HTTPAddress+
		"/loki/api/v1/tail?query="+url.QueryEscape(`{service_name="checkout"}`), http.Header{"Authorization": {"Bearer " + token}})
	requireSuccess(t, err)
	requireSuccess(t, tail.SetReadDeadline(time.Now().Add(time.Minute)))
	_, message, err := tail.ReadMessage()
	requireSuccess(t, errors.Join(err, tail.Close(), response.Body.Close()))

	if record := c.waitForAuditRecord(client.AuditRequest{Route: "tail"}); record.ResponseBytes < int64(len(message)) {
		t.Errorf("the tail has record=%+v, expected at least %d bytes", record, len(message))
	}
	actual := c.waitForAuditRecord(client.AuditRequest{Principal: "asha@example.com", Route: "export"})
	expected := client.AuditRecord{
		ID: actual.ID, Time: actual.Time, DurationMillis: actual.DurationMillis, RemoteAddress: actual.RemoteAddress,
		Node: "node-0", Outcome: client.AuditCompleted, Kind: auth.KindUser, Principal: "asha@example.com", Subject: "id-asha",
		Tenant: ownerTenant, Route: "POST /api/v1/export", URL: "/api/v1/export", Body: export.body, Snapshot: data.snapshot,
		Status: http.StatusOK, ResponseBytes: int64(len(export.responseBody)),
	}
	if actual != expected || !strings.HasPrefix(actual.RemoteAddress, "127.0.0.1:") {
		t.Errorf("the export has record=%+v, expected %+v", actual, expected)
	}
	for request, expectedStatus := range map[client.AuditRequest]int64{
		{Principal: "grafana", Search: `"checkout"} |= "[REDACTED]"`}: 200, {Principal: "grafana", Route: "/api/v1/query", MinStatus: 400}: 400,
		{Principal: "grafana", Route: "admin/audit"}: 403, {Route: "LogsService"}: 401, {Route: "sign-in/finish"}: 401,
		{Principal: "id-asha", Tenant: ownerTenant, MinResponseBytes: 100, Route: "POST"}: 200,
	} {
		if record := c.waitForAuditRecord(request); record.Status != expectedStatus {
			t.Errorf("request=%+v has record=%+v, expected status=%d", request, record, expectedStatus)
		}
	}
	c.waitForAuditRecord(client.AuditRequest{Tenant: ownerTenant, Route: "retire", Search: "host-7"})
	c.waitForAuditRecord(client.AuditRequest{Tenant: otherTenant, Route: "redaction"})
	c.waitForAuditRecord(client.AuditRequest{Tenant: otherTenant, Route: "erasures/preview", Search: "/preview"})

	t.Setenv("EPOCHSTORE_API_KEY", c.ownerKey)
	end := time.Now().Format(time.RFC3339Nano)
	c.expectStatus(call{method: http.MethodGet, path: "/api/v1/services/names", key: readKey}, http.StatusOK)
	c.waitForAuditRecord(client.AuditRequest{Route: "services/names"})
	c.postJSON("/api/v1/admin/compact", "")
	output, _ := c.runCommand("admin", "audit", "--json", "--limit", "0", "--end", end)
	for _, text := range []string{card, c.ownerKey, c.otherKey, readKey, token[:40], "wrong-secret", erasedValue, "/v1/traces", "/metrics"} {
		if strings.Contains(output, text) {
			t.Errorf("the audit has text=%q", text)
		}
	}
	connection := c.connect(c.nodes[2])
	defer connection.Close()
	var listedIDs, pagedIDs []string
	for line := range strings.Lines(output) {
		var record client.AuditRecord
		if requireSuccess(t, json.Unmarshal([]byte(line), &record)); record.Node == "node-0" {
			listedIDs = append(listedIDs, record.ID)
		}
	}
	request := client.AuditRequest{Limit: 3}
	for request.End, _ = time.Parse(time.RFC3339Nano, end); !request.End.IsZero(); {
		page, err := connection.ListAuditRecords(t.Context(), request)
		requireSuccess(t, err)
		for _, record := range page.Records {
			if record.Node == "node-0" {
				pagedIDs = append(pagedIDs, record.ID)
			}
		}
		request.End = page.NextEnd
	}
	if len(listedIDs) < 15 || !slices.Equal(listedIDs, pagedIDs) || len(slices.Compact(pagedIDs)) != len(listedIDs) {
		t.Errorf("one page has ids=%v, and pages of 3 have %v", listedIDs, pagedIDs)
	}
	if table, _ := c.runCommand("admin", "audit", "--route", "export"); !strings.Contains(table, "asha@example.com") {
		t.Errorf("the table lacks the export: %s", table)
	}
}
