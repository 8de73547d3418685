package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

func TestTimesUnderASnapshotCountFromItsSeal(t *testing.T) {
	requests := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, _ := io.ReadAll(request.Body)
			requests <- string(body)
		}
		fmt.Fprint(writer, `{"sealed_at": "2026-03-02T10:00:00Z"}`)
	}))
	defer server.Close()
	for commandLine, expected := range map[string]string{
		"query logs":              `"start":"2026-03-02T09:45:00Z","end":"2026-03-02T10:00:00Z"`,
		"query logs --end -1h":    `"start":"2026-03-02T08:45:00Z","end":"2026-03-02T09:00:00Z"`,
		"investigate --start -5m": `"start":"2026-03-02T09:55:00Z","end":"2026-03-02T10:00:00Z"`,
	} {
		arguments := append(strings.Fields(commandLine), "--snapshot", "id", "--url", server.URL)
		if exitCode, _, errorOutput := runCommand(arguments...); exitCode != 0 {
			t.Fatalf("%s: %s", commandLine, errorOutput)
		}
		if request := <-requests; !strings.Contains(request, expected) {
			t.Errorf("%s: request=%s, expected %s", commandLine, request, expected)
		}
	}
}

func TestJSONOutputHasNoControlCharacter(t *testing.T) {
	const text = "a\x1b\x7f\u009b31m é"
	var output strings.Builder
	if err := printJSON(&output, json.RawMessage(`"a\u001b`+text[2:]+`"`)); err != nil {
		t.Fatal(err)
	}
	if expected := `"a\u001b\u007f\u009b31m é"` + "\n"; output.String() != expected {
		t.Errorf("output=%q, expected %q", output.String(), expected)
	}
}

func TestWildcardGroupsArePrintedWithTheirFields(t *testing.T) {
	var output strings.Builder
	textform.PrintTable(&output, textform.TabulateRows(client.QueryRequest{GroupBy: []string{"attr.*"}}, []string{"count"},
		[]json.RawMessage{json.RawMessage(`{"group": {"attr.code": 500}, "values": [3]}`)}))
	if expected := "field      field_value  count\nattr.code  500          3\n"; output.String() != expected {
		t.Errorf("output=%q, expected %q", output.String(), expected)
	}
}
