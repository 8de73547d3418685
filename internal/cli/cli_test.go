package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/textform"
)

func TestParseFilter(t *testing.T) {
	for expected, texts := range map[string][]string{
		`service = "checkout"`: {
			"service=checkout", "service='checkout'", ` service = "checkout" `, "service=“checkout”",
		},
		`service == "checkout"`: {"service==checkout"},
		`service in ["a","b"]`: {
			"service in a,b", "service in (a,b)", `service IN('a', "b")`, "service in [a, b,]",
		},
		`name not in ["a,b","GET /"]`:  {"name NOT  in ('a,b', GET /)"},
		`version = "2.40"`:             {"version = 2.40"},
		`attr.code in [500,"500"]`:     {"attr.code=500", "attr.code in (500)"},
		`attr.ok not in [true,"true"]`: {"attr.ok!=true"},
		`attr.commit = "12e4567"`:      {"attr.commit=12e4567"},
		`attr.code = "500"`:            {`attr.code="500"`},
		`attr.code >= 500`:             {"attr.code>=500"},
		`duration_ns > "1.5s"`:         {"duration_ns>1.5s"},
		`name = "GET /a?b=c"`:          {"name=GET /a?b=c"},
		`body contains "a=b c"`:        {"body contains a=b c", "body contains 'a=b c'"},
		`body regex "\\btime.?out"`:    {`body=~\btime.?out`, `body=~"\btime.?out"`},
		`attr.x exists true`:           {"attr.x exists"},
		`attr.x exists false`:          {"attr.x not exists"},
		`parent_span_id = null`:        {"parent_span_id=null"},
	} {
		for _, text := range texts {
			filter, err := textform.ParseFilter(text)
			value, _ := json.Marshal(filter.Value)
			if actual := fmt.Sprintf("%s %s %s", filter.Field, filter.Op, value); err != nil || actual != expected {
				t.Errorf("textform.ParseFilter(%q) = %s, %v; expected %s", text, actual, err, expected)
			}
		}
	}
}

func TestAmbiguousFilterIsRefused(t *testing.T) {
	for expected, texts := range map[string][]string{
		"one condition": {"service=a and host=b", "service='a' OR service='b'", "body contains x && host=b"},
		"is ambiguous": {"service=a,b", "service=a|b", "service=check*", "service='a",
			"service===a", "service=a host=b",
			"service in (a,b"},
		"value is missing": {"service=", "service in ()"},
	} {
		for _, text := range texts {
			if _, err := textform.ParseFilter(text); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("textform.ParseFilter(%q) returned error=%v, expected %q", text, err, expected)
			}
		}
	}
}

func runCommand(arguments ...string) (exitCode int, output, errorOutput string) {
	var outputBuffer, errorBuffer strings.Builder
	exitCode = Run(arguments, &outputBuffer, &errorBuffer)
	return exitCode, outputBuffer.String(), errorBuffer.String()
}

func TestQuerySendsRequestAndEscapesOutput(t *testing.T) {
	requests := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		requests <- string(body)
		fmt.Fprint(writer, `{"rows": [{"group": {"name": "a\u001b[2J\nb"}, "values": [3, 1.5]}]}`)
	}))
	defer server.Close()
	exitCode, output, errorOutput := runCommand("query", "traces", "--url", server.URL, "--end", "1799316000",
		"--group-by", "name", "--aggregate", "count", "--aggregate", "p99.9(duration_ns)")
	const expectedOutput = "name         count  p99.9(duration_ns)\n" + `a\x1b[2J\nb  3      1.5` + "\n"
	if exitCode != 0 || output != expectedOutput {
		t.Fatalf("exit_code=%d, output=%q, error_output=%q", exitCode, output, errorOutput)
	}
	const expectedRequest = `{"signal":"traces","start":"2027-01-07T09:45:00Z","end":"2027-01-07T10:00:00Z",` +
		`"group_by":["name"],` +
		`"aggregates":[{"op":"count"},{"op":"quantile","field":"duration_ns","q":0.999}],"limit":100}`
	if request := <-requests; request != expectedRequest {
		t.Errorf("request=%s, expected %s", request, expectedRequest)
	}
}

func TestInvalidCommandLineNamesTheProblem(t *testing.T) {
	directory := t.TempDir()
	configFile := filepath.Join(directory, "config.yaml")
	if err := os.WriteFile(configFile, []byte("tiers: {hott: 1h}"), 0o600); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	t.Setenv(urlVariable, server.URL)
	for commandLine, expectedText := range map[string]string{
		"dev":                        "data-dir",
		"dev --data-dir D --nodes 2": "nodes=2",
		"dev --data-dir D --config " + configFile:                         "hott",
		"server --data-dir D --config " + configFile:                      "hott",
		"agent --data-dir D --spool-bytes 5":                              "spool_bytes=5",
		"agent --data-dir D --spool-bytes 5 --url http://localhost:4318/": "agent's own",
		"admin reboot":                  "reboot",
		"query events":                  `signal="events"`,
		"query logs --start yesterday":  "-15m",
		"query logs --filter service":   `filter="service"`,
		"query logs --aggregate median": `aggregate="median"`,
		"investigate --end -5m":         "--start",
		"loadgen --incident flood":      "canary_release",
		"loadgen --partition 2/2":       "partition",
		"loadgen --start -1m --end -2m": "before end",
		"snapshot create --url node-1":  "http://host:port",
	} {
		exitCode, _, errorOutput := runCommand(
			strings.Fields(strings.Replace(commandLine, "--data-dir D", "--data-dir "+directory, 1))...)
		if exitCode != 1 || !strings.Contains(errorOutput, expectedText) {
			t.Errorf("%s: exit_code=%d, error_output=%q; expected 1 and %q",
				commandLine, exitCode, errorOutput, expectedText)
		}
	}
}

func TestEmptyValueSelectsNoDefault(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{}`)
	}))
	defer server.Close()
	t.Setenv(urlVariable, server.URL)
	for _, commandLine := range []string{
		"query logs --snapshot", "query logs --tenant", "query logs --url", "query logs --cluster", "investigate",
		"investigate --snapshot", "investigate --id", "origins list --snapshot", "snapshot create --commit-token",
		"snapshot release", "admin restore --cluster-id",
	} {
		exitCode, _, errorOutput := runCommand(append(strings.Fields(commandLine), "")...)
		if exitCode != 1 || !strings.Contains(errorOutput, "is empty") {
			t.Errorf("%s '': exit_code=%d, error_output=%q; expected a refusal", commandLine, exitCode, errorOutput)
		}
	}
	for _, commandLine := range []string{"query logs --tenant", "query logs --snapshot", "loadgen --tenant"} {
		exitCode, _, errorOutput := runCommand(append(strings.Fields(commandLine), " ")...)
		if exitCode != 1 || !strings.Contains(errorOutput, "is empty") {
			t.Errorf("%s ' ': exit_code=%d, error_output=%q; expected a refusal", commandLine, exitCode, errorOutput)
		}
	}
	if exitCode, _, errorOutput := runCommand("query", "logs", "--cursor", ""); exitCode != 0 {
		t.Errorf("an empty cursor has exit_code=%d, error_output=%q; expected 0", exitCode, errorOutput)
	}
}
