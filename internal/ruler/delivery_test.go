package ruler

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledAnnotatorDelaysANotificationOnlyByItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled bool
		var actual map[string]string
		delivery := Delivery{
			queue: func(_ string, alerts []Notification) { actual = alerts[0].Annotations },
			annotate: func(ctx context.Context, _ string, _ []Notification) ([]map[string]string, bool, error) {
				if isStalled {
					<-ctx.Done()
				}
				return []map[string]string{{"cause": "ledger", "summary": "ignored"}}, false, ctx.Err()
			},
		}
		plain, annotated := map[string]string{"summary": "own"}, map[string]string{"summary": "own", "cause": "ledger"}
		for index, expected := range []map[string]string{plain, annotated, annotated} {
			isStalled, actual = index != 1, nil
			startTime := time.Now()
			delivery.Send(t.Context(), []Notification{{Annotations: plain}})
			if delay := time.Since(startTime); delay > annotationTimeout || !maps.Equal(actual, expected) {
				t.Errorf("notification %d has annotations=%v after delay=%s, expected %v", index, actual, delay, expected)
			}
		}
	})
}
