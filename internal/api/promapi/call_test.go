package promapi

import (
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryRequestEndsAfterTwoMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for timeout, expected := range map[string]time.Duration{
			"": 2 * time.Minute, "1h": 2 * time.Minute, "5s": 5 * time.Second,
		} {
			c := &call{request: &http.Request{Form: url.Values{"timeout": {timeout}}}}
			ctx, cancel := c.withTimeout(t.Context())
			if deadline, _ := ctx.Deadline(); time.Until(deadline) != expected {
				t.Errorf("timeout=%q has deadline=%s, expected it after %s", timeout, deadline, expected)
			}
			cancel()
		}
	})
}
