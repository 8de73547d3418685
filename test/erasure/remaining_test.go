package erasure_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/simtest"
)

// sendTokens stores one log record with the attribute key for each of valueCount distinct values with prefix.
func (c *testCluster) sendTokens(key, prefix string, valueCount int) {
	logs := plog.NewLogs()
	records := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for index := range valueCount {
		records.AppendEmpty().Attributes().PutStr(key, fmt.Sprint(prefix, index))
	}
	body, _ := new(plog.ProtoMarshaler).MarshalLogs(logs)
	_, err := c.SendBatch(c.t.Context(), client.Batch{
		StreamKey: client.StreamKey{Signal: client.Logs, Source: key}, ID: key, Payload: client.Payload{Body: body},
	})
	requireSuccess(c.t, err)
}

// checkDividedSeriesIsRefused uses dry runs, which validate a request as the start of an erasure does.
func (c *testCluster) checkDividedSeriesIsRefused() {
	now := time.Now()
	for _, age := range []time.Duration{30 * time.Minute, 10 * time.Minute} {
		_, err := c.SendBatch(c.t.Context(), client.Batch{
			StreamKey: client.StreamKey{Signal: client.Metrics, Source: age.String()},
			Payload: client.Payload{Body: encodeRecords(client.Metrics, "ledger", now.Add(-age),
				[]string{"none", "divided"})},
		})
		requireSuccess(c.t, err)
	}
	for index, testCase := range []struct {
		filter    client.ErasureFilter
		value     string
		isRefused bool
	}{
		{client.ErasureFilter{Start: now.Add(-20 * time.Minute)}, "divided", true},
		{client.ErasureFilter{End: now.Add(-20 * time.Minute)}, "divided", true},
		{client.ErasureFilter{Start: now.Add(-time.Hour), End: now}, "divided", false},
		{client.ErasureFilter{Start: now.Add(-20 * time.Minute)}, "absent", false},
		{client.ErasureFilter{Start: now.Add(-20 * time.Minute), Services: []string{"other"}}, "divided", false},
		{client.ErasureFilter{Start: now.Add(-20 * time.Minute), Signals: []string{"logs"}}, "divided", false},
	} {
		testCase.filter.Tenant = "default"
		request := client.ErasureRequest{ErasureFilter: testCase.filter,
			Rules: []client.ErasureRule{{Value: testCase.value}}}
		_, err := c.PreviewErasure(c.t.Context(), request)
		if testCase.isRefused && err != nil {
			_, err = c.StartErasure(c.t.Context(), request)
		}
		if (err != nil) != testCase.isRefused || err != nil &&
			!strings.Contains(err.Error(), "divides series_count=1") {
			c.t.Errorf("case=%d has error=%v, expected is_refused=%v", index, err, testCase.isRefused)
		}
	}
}

func TestValuesInRuleFilesOrBeyondTheValueLimitAreNotCalledErased(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendTokens("at.limit", "tkn", redact.MaxQuotedValueCount)
		c.sendTokens("above.limit", "tkn", redact.MaxQuotedValueCount+1)
		c.sendTokens("joined", "k.ravi@example.in", 1)
		c.sendTokens("long.value", strings.Repeat("x", redact.MaxQuotedValueBytes), 1)
		_, err := c.PutRuleFile(t.Context(), "rules", "", []byte(`groups: [{name: g, interval: 1s, rules: [{alert: Declines,
		expr: 'absent(declines{pan="`+card+`"})', annotations: {summary: "Call `+address+`"}}]}]`))
		requireSuccess(t, err)
		testCases := []struct {
			rule                              client.ErasureRule
			expectedState, expectedReason, id string
			expectedUnmatchedRules            []int
		}{
			{rule: client.ErasureRule{Attribute: "at.limit"}, expectedState: client.ErasureComplete},
			{rule: client.ErasureRule{Attribute: "above.limit"}, expectedState: client.ErasureIncomplete,
				expectedReason: "value_count=16384"},
			{rule: client.ErasureRule{Attribute: "long.value"}, expectedState: client.ErasureIncomplete,
				expectedReason: "size_bytes=4096"},
			{rule: client.ErasureRule{Value: "absent-value"}, expectedState: client.ErasureComplete,
				expectedUnmatchedRules: []int{0}},
			{rule: client.ErasureRule{Value: "divided"}, expectedState: client.ErasureComplete},
			{rule: client.ErasureRule{Value: "ravi@example.in0"}, expectedState: client.ErasureIncomplete, expectedReason: "longer address"},
			{rule: client.ErasureRule{Luhn: true}, expectedState: client.ErasureIncomplete, expectedReason: "rule file"},
			{rule: client.ErasureRule{Value: address}, expectedState: client.ErasureIncomplete, expectedReason: "rule file"},
		}
		c.checkDividedSeriesIsRefused()
		preview, err := c.PreviewErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"},
			Rules:         []client.ErasureRule{{Value: "absent"}, {Value: "tkn16384"}},
		})
		if err != nil || !slices.Equal(preview.UnmatchedRules, []int{0}) {
			t.Errorf("preview=%+v and error=%v, expected unmatched_rules=[0]", preview, err)
		}
		for index, testCase := range testCases {
			erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
				ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{testCase.rule},
				RevokeSnapshots: true, // The investigation of the alert pins one.
			})
			requireSuccess(t, err)
			testCases[index].id = erasure.ID
		}
		for _, testCase := range testCases {
			erasure := c.waitForErasure(testCase.id, "its end", func(erasure client.Erasure) bool { return !erasure.IsRunning() })
			if erasure.State != testCase.expectedState ||
				!strings.Contains(strings.Join(erasure.Remaining, "\n"), testCase.expectedReason) ||
				erasure.State == client.ErasureComplete &&
					!slices.Equal(erasure.UnmatchedRules, testCase.expectedUnmatchedRules) {
				t.Errorf("rule=%+v has erasure=%+v, expected state=%s and reason=%q",
					testCase.rule, erasure, testCase.expectedState, testCase.expectedReason)
			}
		}
	})
}

func TestErasureEndsIncompleteOnceALostObjectIsAccepted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendRecords(time.Now().Add(-100 * 24 * time.Hour))
		requireSuccess(t, c.Compact(t.Context()))
		paths, err := listFilesWithSecrets(c.Bucket.Directory)
		requireSuccess(t, err)
		for _, path := range paths {
			requireSuccess(t, os.Remove(path))
		}
		c.acceptMissingObjects()
		incident, err := c.CreateIncident(t.Context(), client.IncidentUpdate{Title: "Leak", Note: "The log has " + card})
		requireSuccess(t, err)
		erasure, err := c.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		if erasure = c.waitForState(erasure.ID, client.ErasureIncomplete); !strings.Contains(erasure.Remaining[0],
			"have no copy") {
			t.Errorf("erasure=%+v, expected the lost part", erasure)
		}
		if responses := c.listResponsesWithSecrets(fmt.Sprint("/api/v1/incidents/", incident.ID)); len(responses) > 0 {
			t.Errorf("responses=%q have a secret", responses)
		}
	})
}

func (c *testCluster) acceptMissingObjects() {
	markerPaths, err := filepath.Glob(filepath.Join(c.Bucket.Directory, "*", "live", "_clusters%2F*"))
	if requireSuccess(c.t, err); len(markerPaths) == 0 {
		c.t.Fatal("the bucket has no marker of the cluster")
	}
	clusterID := strings.Split(markerPaths[0], "%2F")[1]
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPut,
		c.Bucket.URL+bucketPath+"/clusters/"+clusterID+"/accept-missing-objects", nil)
	requireSuccess(c.t, err)
	response, err := c.Transport.RoundTrip(request)
	requireSuccess(c.t, err)
	if requireSuccess(c.t, response.Body.Close()); response.StatusCode != http.StatusOK {
		c.t.Fatalf("the bucket has returned status=%d", response.StatusCode)
	}
}

func TestReplacedRuleFileLeavesTheLogAndTheBackupsOfTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		// Unlike the content of a rule file, its name is not compressed.
		_, err := c.PutRuleFile(t.Context(), token, "", []byte("groups: []"))
		requireSuccess(t, err)
		requireSuccess(t, c.BackUpCatalog(t.Context()))
		requireSuccess(t, c.DeleteRuleFile(t.Context(), token))
		if len(c.listNodeFilesWithSecrets()) == 0 {
			t.Fatal("no file has the secret, expected the log of the catalog")
		}
		keys := listBackupFiles(t, c.Bucket.Directory)
		erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Value: token}},
		})
		requireSuccess(t, err)
		c.waitForState(erasure.ID, client.ErasureComplete)
		c.checkFiles()
		for _, path := range listBackupFiles(t, c.Bucket.Directory) {
			if slices.Contains(keys, path) {
				t.Errorf("backup=%s is from before the erasure", path)
			}
		}
	})
}

func listBackupFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "live", "_backups%2F*-*"))
	if requireSuccess(t, err); len(paths) == 0 {
		t.Fatalf("directory=%s has no backup", directory)
	}
	return paths
}
