package mcpserver

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestPrintSpansShowsAShortSpanOnlyIfItHasFailed(t *testing.T) {
	for outcome, isShown := range map[string]bool{"failed": true, "ok": false} {
		spans := []*span{{Name: "shortest", Outcome: outcome}}
		for index := range maxShownSpans {
			spans = append(spans, &span{Name: fmt.Sprint(index), End: time.Time{}.Add(time.Second), Outcome: "ok"})
		}
		var output strings.Builder
		printSpans(&output, spans)
		if text := output.String(); strings.Contains(text, "shortest") != isShown || strings.Contains(text, "ERROR") != isShown {
			t.Errorf("outcome=%s: output=%q, expected is_shown=%t", outcome, text, isShown)
		}
	}
}
