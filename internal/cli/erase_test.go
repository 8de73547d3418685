package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/client"
)

func TestEraseSplitsListsOfServicesAndAttributes(t *testing.T) {
	requests := make(chan client.ErasureRequest, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body client.ErasureRequest
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			t.Error(err)
		}
		requests <- body
		fmt.Fprint(writer, "{}")
	}))
	defer server.Close()
	if exitCode, _, errorOutput := runCommand("admin", "erase", "payments", "--url", server.URL, "--dry-run",
		"--service", "checkout, cart", "--service", `"a,b"`, "--attribute", "user.email, user.phone",
		"--pattern", `\d{3,4}`); exitCode != 0 {
		t.Fatalf("exit_code=%d, error_output=%q", exitCode, errorOutput)
	}
	request := <-requests
	if expected := []string{"checkout", "cart", "a,b"}; !slices.Equal(request.Services, expected) {
		t.Errorf("services=%q, expected %q", request.Services, expected)
	}
	expectedRules := []client.ErasureRule{{Pattern: `\d{3,4}`}, {Attribute: "user.email"}, {Attribute: "user.phone"}}
	if !slices.Equal(request.Rules, expectedRules) {
		t.Errorf("rules=%+v, expected %+v", request.Rules, expectedRules)
	}
}
