package mcpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

func TestToolHoldsMemoryForItsResponseUntilItsRequestEnds(t *testing.T) {
	const requestCount = 20
	for responseBytes, expectsRefusals := range map[int]bool{1 << 10: false, 4 << 20: true} {
		controller, answerCount := admission.NewController(admission.Options{MemoryBytes: 64 << 20}), 0
		handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, responseBytes))
		})
		for range requestCount {
			ctx, admittedRequest := controller.Start(t.Context(), admission.Read, "tenant")
			t.Cleanup(admittedRequest.Finish)
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/mcp", nil)
			if response, err := (localTransport{handler, request}).RoundTrip(request); err == nil {
				_ = response.Body.Close()
				answerCount++
			} else if !model.HasCode(err, model.CodeRateLimited) {
				t.Fatal(err)
			}
		}
		if answerCount == 0 || (answerCount < requestCount) != expectsRefusals {
			t.Errorf("response_bytes=%d: answer_count=%d, expects_refusals=%t", responseBytes, answerCount, expectsRefusals)
		}
	}
}
