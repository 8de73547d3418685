package agent

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

const testCard = "4111111111111111"

var cvvRules = client.Redaction{Rules: []client.RedactionRule{{Pattern: `cvv=\d+`}}, Revision: 7}

// rulesHarness is the tenant of an agent, and a store that serves its rules.
type rulesHarness struct {
	*testing.T
	directory  string
	tenant     *storeTenant
	connection *client.Client
	served     atomic.Pointer[client.Redaction]
}

func newRulesHarness(t *testing.T) *rulesHarness {
	h := &rulesHarness{T: t, directory: t.TempDir()}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(h.served.Load())
	}))
	t.Cleanup(server.Close)
	h.connection, _ = client.New(client.Options{URLs: []string{server.URL}})
	t.Cleanup(h.connection.Close)
	h.restartWithKey("key")
	return h
}

func (h *rulesHarness) restartWithKey(key string) {
	h.tenant, _ = loadStoreTenant(h.directory, client.Options{APIKey: key})
}

// reachStore gives the agent an acknowledgement, and runs the fetch that this starts, if any.
func (h *rulesHarness) reachStore(tenant string, redaction client.Redaction) {
	h.served.Store(&redaction)
	_ = h.tenant.observeAcknowledgement(client.Acknowledgement{Tenant: tenant})
	h.tenant.rules.observeRevision(redaction.Revision)
	select {
	case <-h.tenant.rules.isOutdated:
		_ = h.tenant.rules.fetchRules(h.Context(), h.connection, slog.New(slog.DiscardHandler))
	default:
	}
}

func (h *rulesHarness) replaceInFile(old, replacement string) {
	data, _ := os.ReadFile(h.tenant.path)
	if !bytes.Contains(data, []byte(old)) ||
		os.WriteFile(h.tenant.path, bytes.Replace(data, []byte(old), []byte(replacement), 1), 0o600) != nil {
		h.Fatalf("text=%q cannot be replaced in %s", old, data)
	}
}

// failSaves makes the replacement of the file fail, as a full disk does, until the result is called.
func (h *rulesHarness) failSaves() (restore func()) {
	// The name leaves no room for the suffix of a temporary file.
	path, longPath := h.tenant.path, filepath.Join(h.directory, strings.Repeat("x", 255))
	if err := os.Symlink(path, longPath); err != nil {
		h.Fatal(err)
	}
	h.tenant.path = longPath
	return func() { h.tenant.path = path }
}

func (h *rulesHarness) getOutcome(body string) string {
	payload, _ := otlp.ConvertJSON(model.Logs,
		[]byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"`+body+`"}}]}]}]}`))
	switch result, _, err := h.tenant.rules.maskPayload(model.Logs, payload); {
	case err != nil:
		return "refused"
	case bytes.Contains(result, []byte(body)):
		return "kept"
	default:
		return "masked"
	}
}

func TestRequestsUnderEachKnowledgeOfTheRules(t *testing.T) {
	const unknown, none, known, lost = "refused kept kept", "kept kept kept", "kept masked kept", "refused refused refused"
	for _, testCase := range []struct {
		name     string
		hasRules bool // The agent has fetched cvvRules of the tenant "a".
		change   func(*rulesHarness)
		expected string // For a card number, a match of cvvRules, and another text.
	}{
		{"first start", false, func(*rulesHarness) {}, unknown},
		{"first start with required rules", false, func(h *rulesHarness) { h.tenant.rules.isRequired = true }, lost},
		{"first answer from a node that lags", false, func(h *rulesHarness) { h.tenant.rules.observeRevision(0) }, unknown},
		{"tenant without rules in an outage", false, func(h *rulesHarness) {
			h.reachStore("a", client.Redaction{})
			h.restartWithKey("key")
			h.tenant.rules.isRequired = true
		}, none},
		{"restart in an outage", true, func(h *rulesHarness) { h.restartWithKey("key") }, known},
		{"rules that are not fetched yet", true, func(h *rulesHarness) { h.tenant.rules.observeRevision(8) },
			"refused masked kept"},
		{"removed rules", true, func(h *rulesHarness) { h.reachStore("a", client.Redaction{Revision: 8}) }, none},
		{"new key in an outage", true, func(h *rulesHarness) { h.restartWithKey("new") }, "refused refused kept"},
		{"new key of the named tenant in an outage", true, func(h *rulesHarness) {
			h.tenant, _ = loadStoreTenant(h.directory, client.Options{APIKey: "new", Tenant: "a"})
		}, known},
		{"key of another named tenant in an outage", true, func(h *rulesHarness) {
			h.tenant, _ = loadStoreTenant(h.directory, client.Options{APIKey: "new", Tenant: "b"})
		}, unknown},
		{"key of another tenant", true, func(h *rulesHarness) {
			h.restartWithKey("new")
			h.reachStore("b", client.Redaction{})
		}, none},
		{"new cluster before its restore", true, func(h *rulesHarness) {
			h.restartWithKey("new")
			h.reachStore("a", client.Redaction{})
			h.restartWithKey("new")
		}, known},
		{"new cluster with a lower revision", true,
			func(h *rulesHarness) { h.reachStore("a", client.Redaction{Revision: 3}) }, none},
		{"other rules with an equal revision", true, func(h *rulesHarness) {
			h.restartWithKey("key")
			h.reachStore("a", client.Redaction{Revision: cvvRules.Revision})
		}, none},
		{"damaged file", true, func(h *rulesHarness) {
			h.replaceInFile("cvv", "bvv")
			h.restartWithKey("key")
			_ = h.tenant.observeAcknowledgement(client.Acknowledgement{Tenant: "a"}) // It rewrites the file.
			h.restartWithKey("key")
		}, lost},
		{"damaged file and a fetch", true, func(h *rulesHarness) {
			h.replaceInFile("cvv", "bvv")
			h.restartWithKey("key")
			h.reachStore("a", cvvRules)
		}, known},
		{"file of release 0.5.0", true, func(h *rulesHarness) {
			h.replaceInFile("crc32", "other")
			h.restartWithKey("key")
		}, known},
		{"saved rules that do not compile", true, func(h *rulesHarness) {
			h.replaceInFile("crc32", "other")
			h.replaceInFile("cvv", "(vv")
			h.restartWithKey("key")
		}, lost},
		{"full disk until a restart", false, func(h *rulesHarness) {
			h.reachStore("a", client.Redaction{})
			h.failSaves()
			h.reachStore("a", cvvRules)
			h.restartWithKey("key")
		}, lost},
		{"full disk that gets room", false, func(h *rulesHarness) {
			h.reachStore("a", client.Redaction{})
			restore := h.failSaves()
			h.reachStore("a", cvvRules)
			restore()
			_ = h.tenant.repeatSave()
			h.restartWithKey("key")
		}, known},
		{"full disk with unchanged rules", true, func(h *rulesHarness) {
			h.restartWithKey("key")
			h.failSaves()
			h.reachStore("a", cvvRules)
			h.restartWithKey("key")
		}, known},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			h := newRulesHarness(t)
			if testCase.hasRules {
				h.reachStore("a", cvvRules)
			}
			testCase.change(h)
			actual := fmt.Sprint(h.getOutcome(testCard), " ", h.getOutcome("cvv=731"), " ", h.getOutcome("other"))
			if actual != testCase.expected {
				t.Errorf("outcomes=%q, expected %q", actual, testCase.expected)
			}
		})
	}
}

func TestNewAgentTakesOnlyALongHexadecimalDumpForHarmless(t *testing.T) {
	h, dump := newRulesHarness(t), strings.Repeat("9f", 600)+testCard+"d2"
	for body, expected := range map[string]string{
		dump: "kept", dump + " " + testCard: "refused", dump[len(dump)-200:]: "refused",
	} {
		if actual := h.getOutcome(body); actual != expected {
			t.Errorf("a body of length=%d is %s, expected %s", len(body), actual, expected)
		}
	}
}
