package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
)

// newLossyServer has one resource, in initialState. The first write sets finalState, and loses its response.
// An empty state is an absent resource. Only the state "running" can be written.
func newLossyServer(initialState, finalState string) *httptest.Server {
	var state atomic.Value
	state.Store(initialState)
	return httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		switch {
		case state.Load() == "":
			writer.WriteHeader(http.StatusNotFound)
			fmt.Fprint(writer, `{"error": {"code": "not_found", "message": "it does not exist"}}`)
		case request.Method == http.MethodGet:
			fmt.Fprintf(writer, `{"id": "1", "state": %q}`, state.Load())
		case state.CompareAndSwap("running", finalState):
			panic(http.ErrAbortHandler)
		default:
			writer.WriteHeader(http.StatusConflict)
			fmt.Fprint(writer, `{"error": {"code": "conflict", "message": "it has already ended"}}`)
		}
	}))
}

func TestCommandSucceedsAfterALostResponse(t *testing.T) {
	deletion, cancellation := []string{"rules", "delete", "a.yaml"}, []string{"admin", "erasure", "cancel", "1"}
	for _, testCase := range []struct {
		arguments                []string
		initialState, finalState string
		expectedExitCode         int
	}{
		{deletion, "running", "", 0},
		{deletion, "", "", 1},
		{cancellation, "running", "canceled", 0},
		{cancellation, "running", "complete", 1},
		{cancellation, "", "", 1},
	} {
		server := newLossyServer(testCase.initialState, testCase.finalState)
		exitCode, _, errorOutput := runCommand(slices.Concat(testCase.arguments, []string{"--url", server.URL})...)
		if server.Close(); exitCode != testCase.expectedExitCode {
			t.Errorf("%+v: exit_code=%d error_output=%q", testCase, exitCode, errorOutput)
		}
	}
}
