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
	"time"
)

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 1, 20, 12, 0, 0, 0, time.UTC)
	for text, expected := range map[string]string{
		"now": "2027-01-20T12:00:00Z", "-15m": "2027-01-20T11:45:00Z", "now-1w2d3h": "2027-01-11T09:00:00Z", "+1.5h": "2027-01-20T13:30:00Z",
		"2027-01-07T15:30:00+05:30": "2027-01-07T10:00:00Z", "1000000000": "1970-01-01T00:00:01Z",
		"-0": formatTime(now), "--1h": "", "": "", "-": "", "15m": "", "-15": "", "-1d2": "", "yesterday": "", "-99999d99999999h": "",
	} {
		actual, err := parseTime(text, now)
		if (err != nil) != (expected == "") || (err == nil && formatTime(actual) != expected) {
			t.Errorf("parseTime(%q) = %s, %v; expected %q", text, actual, err, expected)
		}
	}
}

func TestParseFilter(t *testing.T) {
	for text, expected := range map[string]string{
		"service=checkout":      `{"field":"service","op":"=","value":"checkout"}`,
		"version = 2.4":         `{"field":"version","op":"=","value":"2.4"}`,
		"attr.code!=500":        `{"field":"attr.code","op":"!=","value":500}`,
		`attr.code="500"`:       `{"field":"attr.code","op":"=","value":"500"}`,
		"duration_ns!=1.5s":     `{"field":"duration_ns","op":"!=","value":1500000000}`,
		"body contains a=b c":   `{"field":"body","op":"contains","value":"a=b c"}`,
		"body=~time.?out":       `{"field":"body","op":"regex","value":"time.?out"}`,
		"attr.x in 1, true,two": `{"field":"attr.x","op":"in","value":[1,true,"two"]}`,
		"attr.x exists":         `{"field":"attr.x","op":"exists"}`,
	} {
		filter, err := parseFilter(text)
		if actual, _ := json.Marshal(filter); err != nil || string(actual) != expected {
			t.Errorf("parseFilter(%q) = %s, %v; expected %s", text, actual, err, expected)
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
	exitCode, output, errorOutput := runCommand("query", "traces", "--url", server.URL, "--end", "2027-01-07T10:00:00Z",
		"--group-by", "name", "--aggregate", "count", "--aggregate", "p99.9(duration_ns)")
	const expectedOutput = "name         count  p99.9(duration_ns)\n" + `a\x1b[2J\nb  3      1.5` + "\n"
	if exitCode != 0 || output != expectedOutput {
		t.Fatalf("exit_code=%d, output=%q, error_output=%q", exitCode, output, errorOutput)
	}
	const expectedRequest = `{"signal":"traces","start":"2027-01-07T09:45:00Z","end":"2027-01-07T10:00:00Z","group_by":["name"],` +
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
		"dev --data-dir D --config " + configFile:    "hott",
		"server --data-dir D --config " + configFile: "hott",
		"agent --data-dir D --spool-bytes 5":         "spool_bytes=5",
		"admin reboot":                               "reboot",
		"query events":                               `signal="events"`,
		"query logs --start yesterday":               "-15m",
		"query logs --filter service":                "--filter",
		"query logs --aggregate median":              "--aggregate",
		"investigate --end -5m":                      "--start",
		"loadgen --incident flood":                   "canary_release",
		"loadgen --partition 2/2":                    "partition",
		"loadgen --start -1m --end -2m":              "before end",
		"snapshot create --url node-1":               "http://host:port",
	} {
		exitCode, _, errorOutput := runCommand(strings.Fields(strings.Replace(commandLine, "--data-dir D", "--data-dir "+directory, 1))...)
		if exitCode != 1 || !strings.Contains(errorOutput, expectedText) {
			t.Errorf("%s: exit_code=%d, error_output=%q; expected 1 and %q", commandLine, exitCode, errorOutput, expectedText)
		}
	}
}
