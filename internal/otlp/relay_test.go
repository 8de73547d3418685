package otlp

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/plog"
)

func TestIsRelayedReadsTheEncodingOfTheCollector(t *testing.T) {
	logs := plog.NewLogs()
	for range 2 {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("host.name", "host")
		group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().Body().SetStr("line")
	}
	payload, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		t.Fatal(err)
	}
	for source, expected := range map[string]bool{"host": false, "gateway": true} {
		if actual := IsRelayed(FormatOTLP, source, payload, len(payload)); actual != expected {
			t.Errorf("IsRelayed(source=%q) = %t, expected %t", source, actual, expected)
		}
	}
}
