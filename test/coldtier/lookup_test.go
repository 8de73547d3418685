package coldtier

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/waittest"
)

// sendPayment sends a log record whose trace ID, payment ID and reference contain number.
func sendPayment(t *testing.T, connection *client.Client, ageDays, number int) {
	record := fmt.Sprintf(`{"timeUnixNano":"%d","traceId":"%032d","body":{"stringValue":"pay_%dabcdefghijkl ref%012d"}}`,
		time.Now().AddDate(0, 0, -ageDays).UnixNano(), number, number, number)
	body := json.RawMessage(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + record + `]}]}]}`)
	_, err := connection.Call(t.Context(), http.MethodPost, "/v1/logs", body, nil)
	requireSuccess(t, err)
}

func TestLookupOpensOnlyThePartsWithItsIdentifier(t *testing.T) {
	const dayCount = 24
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	var readParts sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, ".part") {
			readParts.Store(request.URL.Path, true)
		}
		simulator.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3},
		fmt.Sprintf("object_store: {url: %q}", server.URL))
	for day := range dayCount {
		sendPayment(t, connection, 100+day, 1+day)
	}
	requireSuccess(t, connection.Compact(t.Context()))
	snapshot, err := connection.CreateSnapshot(t.Context())
	requireSuccess(t, err)

	// findPayment returns the most parts that a lookup has read, together with any background task.
	findPayment := func(snapshotID string, expectedCount int) (maxPartCount int) {
		for _, filter := range []client.Filter{
			{Field: "trace_id", Op: "=", Value: fmt.Sprintf("%032d", 7)},
			{Field: "body", Op: "contains", Value: "pay_7abcdefghijkl"},
			{Field: "body", Op: "contains", Value: "000000000007"},
		} {
			clearCaches(t, cluster)
			readParts.Clear()
			result, err := connection.Query(t.Context(),
				client.QueryRequest{Snapshot: snapshotID, Signal: client.Logs, Filter: []client.Filter{filter}})
			if err != nil || len(result.Rows) != expectedCount {
				t.Fatalf("filter=%+v gives result=%+v err=%v, expected %d rows", filter, result, err, expectedCount)
			}
			partCount := 0
			for range readParts.Range {
				partCount++
			}
			maxPartCount = max(maxPartCount, partCount)
		}
		return maxPartCount
	}
	waittest.WaitUntil(t, 5*time.Minute, "the index covers the parts", func() bool { return findPayment("", 1) < dayCount/4 })
	sendPayment(t, connection, 120, 7)
	requireSuccess(t, connection.Compact(t.Context()))
	findPayment("", 2)
	findPayment(snapshot.ID, 1)
}
