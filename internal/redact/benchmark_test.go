package redact_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
)

// BenchmarkPayloads compares masking with decoding, on the batches of the simulated fleet.
func BenchmarkPayloads(b *testing.B) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 7, ServiceCount: 40, HostCount: 200})
	if err != nil {
		b.Fatal(err)
	}
	var payloads [model.SignalCount][][]byte
	options := loadgen.GenerateOptions{Times: model.TimeRange{Start: 1.8e18, End: 1.8e18 + int64(10*time.Second)}, WorkerCount: 1}
	if _, err := fleet.Generate(b.Context(), options, func(batch *loadgen.Batch) error {
		payloads[batch.Signal] = append(payloads[batch.Signal], bytes.Clone(batch.Payload))
		return nil
	}); err != nil {
		b.Fatal(err)
	}
	for _, signal := range model.Signals {
		for _, testCase := range []struct {
			name  string
			rules []redact.Rule
		}{
			{"decode", nil}, {"cards", []redact.Rule{cardRule}}, {"attribute", []redact.Rule{{Attribute: "user.email"}}},
			{"pattern", []redact.Rule{{Pattern: `[\w.]+@[\w.]+\.example`}}},
		} {
			b.Run(signal.String()+"/"+testCase.name, func(b *testing.B) {
				masker, changedCount := compileRules(b, testCase.rules...), 0
				b.SetBytes(int64(len(bytes.Join(payloads[signal], nil))))
				b.ReportAllocs()
				for b.Loop() {
					for _, payload := range payloads[signal] {
						if masker == nil {
							batch, _ := otlp.Decode(payload, otlp.Options{Signal: signal})
							batch.Release()
						} else if _, isChanged := masker.MaskPayload(otlp.FormatOTLP, signal, payload); isChanged {
							changedCount++
						}
					}
				}
				b.ReportMetric(float64(changedCount)/float64(b.N), "changed_batches/op")
			})
		}
	}
}
