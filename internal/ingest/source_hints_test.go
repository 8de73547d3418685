package ingest

import (
	"strings"
	"testing"
)

func TestOnlyARepeatedSourceIsPredicted(t *testing.T) {
	for history, expected := range map[string]string{
		"a a a": "", "a a a a": "a", "a b a a a": "", "a a a a b": "", "a a a a b b b b": "b",
		"a a a a @unnamed": "", "@unnamed @unnamed @unnamed @unnamed": "",
	} {
		hints, request := newSourceHints(), &Request{Tenant: "tenant", RemoteAddress: "192.0.2.1:1000"}
		for source := range strings.FieldsSeq(history) {
			var derivedBatch routedBatch
			derivedBatch.Metadata.Stream.Source = source
			hints.recordSource(request, &derivedBatch)
		}
		var batch routedBatch
		if hints.predictSource(&Request{Tenant: "tenant", RemoteAddress: "192.0.2.2:1000"}, &batch) {
			t.Errorf("history=%q gives another connection a prediction", history)
		}
		if hints.predictSource(request, &batch) != (expected != "") || batch.Metadata.Stream.Source != expected {
			t.Errorf("history=%q predicts source=%q, expected %q", history, batch.Metadata.Stream.Source, expected)
		}
	}
}
