package changeapi_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newClient(t *testing.T, url, tenant string) *client.Client {
	t.Helper()
	store, err := client.New(client.Options{URLs: []string{url}, Tenant: tenant})
	requireSuccess(t, err)
	t.Cleanup(store.Close)
	return store
}

// listChanges returns the changes under a snapshot with tokens, and a line for each, the oldest first.
func listChanges(t *testing.T, store *client.Client, filter client.ChangeFilter, tokens ...string) (client.ChangeList, string) {
	t.Helper()
	snapshot, err := store.CreateSnapshot(t.Context(), tokens...)
	requireSuccess(t, err)
	filter.Snapshot = snapshot.ID
	list, err := store.ListChanges(t.Context(), filter)
	requireSuccess(t, err)
	var lines []string
	for _, change := range slices.Backward(list.Changes) {
		lines = append(lines, fmt.Sprintf("%s %s %v %v", change.Kind, change.ID, change.Services, change.Hosts))
		for _, record := range change.Records {
			var result client.QueryResult
			if _, err := store.Call(t.Context(), http.MethodPost, "/api/v1/query", record.Query, &result); len(result.Rows) == 0 {
				t.Errorf("query=%s returned no record: %v", record.Query, err)
			}
		}
	}
	return list, strings.Join(lines, "; ")
}

func TestChanges(t *testing.T) {
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	urls := cluster.ListURLs()
	t.Run("recorded", func(t *testing.T) { testRecordedChanges(t, urls) })
	t.Run("invalid", func(t *testing.T) { testInvalidRequests(t, newClient(t, urls[0], "invalid")) })
	testDatedChanges(t, urls)
	for index, testCase := range loggedCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			store := newClient(t, urls[index%len(urls)], fmt.Sprint("logged-", index))
			list, actual := listChanges(t, store, testCase.filter, sendLogs(t, store, testCase.addLogs))
			if actual != testCase.expected || bytes.Contains(list.Body, []byte(secretValue)) {
				t.Errorf("changes=%q, expected %q\n%s", actual, testCase.expected, list.Body)
			}
		})
	}
}

func testRecordedChanges(t *testing.T, urls []string) {
	store, start := newClient(t, urls[0], "recorded"), time.Now().Add(-10*time.Minute)
	var tokens []string
	release := client.ChangeRequest{Kind: " Release", ID: "2.4.1", Services: []string{"ledger"}, Time: start}
	for index, request := range []client.ChangeRequest{
		release, release,
		{Kind: "flag", Summary: "fast_path on", Services: []string{"cart", "ledger"}, Time: start.Add(time.Second)},
		{Kind: "flag", Summary: "slow_path off", Services: []string{"cart", "ledger"}, Time: start.Add(2 * time.Second)},
		{Kind: "infrastructure", Summary: "<b>drain</b>", Hosts: []string{"node-7"}, Attributes: map[string]string{"by": "é"}},
	} {
		receipt, err := store.RecordChange(t.Context(), request)
		requireSuccess(t, err)
		if tokens = append(tokens, receipt.CommitToken); receipt.IsDuplicate != (index == 1) {
			t.Errorf("request index=%d has duplicate=%t", index, receipt.IsDuplicate)
		}
	}
	for _, precision := range []time.Duration{time.Second, time.Millisecond} {
		request := client.ChangeRequest{Kind: "job", ID: precision.String(), Time: start.Truncate(precision)}
		for index, id := range []string{request.ID, request.ID, request.ID + " again"} {
			request.ID = id
			receipt, err := newClient(t, urls[index], "repeated").RecordChange(t.Context(), request)
			if err != nil || receipt.IsDuplicate != (index == 1) {
				t.Errorf("precision=%s index=%d: duplicate=%t error=%v", precision, index, receipt.IsDuplicate, err)
			}
		}
	}
	const flags = "flag  [cart ledger] []; flag  [cart ledger] []"
	list, actual := listChanges(t, store, client.ChangeFilter{}, tokens...)
	if expected := "release 2.4.1 [ledger] []; " + flags + "; infrastructure  [] [node-7]"; actual != expected ||
		list.IsTruncated || list.Changes[0].Records[0].Text != "<b>drain</b> by=é" {
		t.Fatalf("changes=%q, expected %q\n%s", actual, expected, list.Body)
	}
	if _, actual := listChanges(t, store, client.ChangeFilter{Services: []string{"cart"}}); actual != flags {
		t.Errorf("changes of cart=%q, expected %q", actual, flags)
	}
	if page, _ := listChanges(t, store, client.ChangeFilter{Kinds: []string{"flag,release"}, Limit: 2}); !page.IsTruncated {
		t.Errorf("2 of 3 changes are not truncated: %s", page.Body)
	}
	origins, err := store.ListOrigins(t.Context(), client.OriginFilter{Snapshot: list.Snapshot})
	requireSuccess(t, err)
	if origins.Counts["lagging"]+origins.Counts["unaccounted"]+origins.Counts["current"] > 0 {
		t.Errorf("coverage waits for recorded changes: %+v", origins)
	}
	late, err := store.RecordChange(t.Context(), client.ChangeRequest{Kind: "job", ID: "late", Time: start})
	requireSuccess(t, err)
	if _, actual := listChanges(t, store, client.ChangeFilter{Kinds: []string{"job"}}, late.CommitToken); actual != "job late [] []" {
		t.Errorf("jobs=%q, expected the late one", actual)
	}
	for _, url := range urls {
		repeated, err := newClient(t, url, "recorded").ListChanges(t.Context(), client.ChangeFilter{Snapshot: list.Snapshot})
		requireSuccess(t, err)
		if !bytes.Equal(repeated.Body, list.Body) || repeated.Header.Get(client.HeaderCoverage) == "" {
			t.Errorf("url=%s returned %s with header=%v, expected %s", url, repeated.Body, repeated.Header, list.Body)
		}
	}
}

func testInvalidRequests(t *testing.T, store *client.Client) {
	for body, expected := range map[string]string{
		`{"id": "1"}`:                                                        `kind=""`,
		`{"kind": "message", "id": "1"}`:                                     "is not one of",
		`{"kind": "flag", "summary": " "}`:                                   "an id or a summary",
		`{"kind": "flag", "id": ["a"]}`:                                      "neither a string",
		`{"kind": "flag", "id": "1", "service": "cart"}`:                     "service",
		`{"kind": "flag", "id": "1", "services": [""]}`:                      "services[0] is empty",
		`{"kind": "flag", "id": "1", "time": "2200-01-01"}`:                  "is not between",
		`{"kind": "flag", "id": "1", "time": "2001-01-01"}`:                  "retention",
		`{"kind": "flag", "id": "1", "attributes": {"change.id": "2"}}`:      "reserved",
		`{"kind": "flag", "summary": "` + strings.Repeat("x", 40_000) + `"}`: "limit_bytes",
	} {
		_, err := store.Call(t.Context(), http.MethodPost, "/api/v1/changes", json.RawMessage(body), nil)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("body=%.80s returned error=%v, expected %q", body, err, expected)
		}
	}
	for parameters, expected := range map[string]string{
		"start=-8d": "7 days", "kind=deploy": "is not one of", "limit=0": "limit=0", "start=now&end=-1h": "start",
	} {
		_, err := store.Call(t.Context(), http.MethodGet, "/api/v1/changes?"+parameters, nil, nil)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("parameters=%s returned error=%v, expected %q", parameters, err, expected)
		}
	}
	var receipt client.ChangeReceipt
	_, err := store.Call(t.Context(), http.MethodPost, "/api/v1/changes",
		json.RawMessage(`{"kind": "release", "id": 1.10, "time": "-1m"}`), &receipt)
	requireSuccess(t, err)
	if _, actual := listChanges(t, store, client.ChangeFilter{}, receipt.CommitToken); actual != "release 1.10 [] []" {
		t.Errorf("changes=%q, expected only the valid one", actual)
	}
}
