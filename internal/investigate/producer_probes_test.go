package investigate

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The messages of refunds are among the first 16 of no minute, so only a probe for their operation finds their producer.
func TestTheProducerOfARareTopicIsFoundInALargeTenant(t *testing.T) {
	t.Parallel()
	for delay, expected := range map[float64]string{0.05: "", 240: "mailer service map[]"} {
		data := newTelemetry()
		data.addHealthyServices(140, -600)
		for index := range 1800 / 2 {
			seconds := float64(2*index - 1800)
			topic := selectValue((index+20)%30 >= 25, "refunds", "payments")
			sent := seconds - selectValue(topic == "refunds" && seconds > -600, delay, 0.05)
			producer := data.addSpan(testInstance{service: topic}, nil,
				blocktest.Row{"name": "publish " + topic, "kind": semconv.KindProducer}, sent-0.002, sent)
			data.addSpan(testInstance{service: "mailer"}, producer,
				blocktest.Row{"name": "process " + topic, "kind": semconv.KindConsumer}, seconds, seconds+0.02)
		}
		for seconds := range data.generateTimes(-1800, 0, 2) {
			data.addRequest(seconds, data.drawHop("refunds", 1, 0))
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}
