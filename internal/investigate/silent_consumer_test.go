package investigate

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeNamesASilentConsumerOnlyIfItsMessagesRemainUnprocessed(t *testing.T) {
	for name, test := range map[string]struct {
		isLate, isPublishing bool
		successor, expected  string
	}{
		"stopped":  {isPublishing: true, expected: "mailer service map[]"},
		"late":     {isPublishing: true, isLate: true},
		"idle":     {},
		"replaced": {isPublishing: true, successor: "notifier"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, -1, 2) {
				request := data.addRequest(seconds, data.drawHop("orders", 1, 0))
				if seconds > -240 && !test.isPublishing {
					continue
				}
				producer := data.addSpan(testInstance{service: "orders"}, request,
					blocktest.Row{"name": "publish", "kind": semconv.KindProducer}, seconds, seconds+0.002)
				for _, consumer := range []string{"audit", selectValue(seconds < -240, "mailer", test.successor)} {
					if consumer != "" {
						data.addSpan(testInstance{service: consumer}, producer,
							blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, seconds+0.05, seconds+0.07)
					}
				}
			}
			data.getDelay = func(_ model.Signal, service, _ string) float64 {
				return selectValue(test.isLate && service == "mailer", 240.0, 0)
			}
			if result := data.analyze(t, Request{}); test.expected == "" {
				checkInconclusive(t, result)
			} else {
				checkCauses(t, result, test.expected)
			}
		})
	}
}
