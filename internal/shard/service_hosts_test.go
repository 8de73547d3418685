package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestDeclaredStreamHasTheFirstHostsOfItsServicesFromVersion040(t *testing.T) {
	var resources []string
	for _, names := range [][2]string{{"ledger", "a"}, {"mail", "a"}, {"ledger", "b"}, {"tax", ""}} {
		resources = append(resources, fmt.Sprintf(`{"resource":{"attributes":[
			{"key":"service.name","value":{"stringValue":%q}},{"key":"host.name","value":{"stringValue":%q}}]},
			"scopeLogs":[{"logRecords":[{"timeUnixNano":"1000000000000000000"}]}]}`, names[0], names[1]))
	}
	body, err := otlp.ConvertJSON(model.Logs, []byte(`{"resourceLogs":[`+strings.Join(resources, ",")+`]}`))
	if err != nil {
		t.Fatal(err)
	}
	for version, expected := range map[model.ClusterVersion][]HostHash{
		model.Version040: {SeveralHosts, HashHost("a"), 0},
	} {
		metadata := Metadata{Stream: model.StreamKey{Source: "gateway", Signal: model.Logs}, IsDeclared: true}
		payload := Payload{Body: body, Options: otlp.Options{Version: otlp.Version, ReceiveTime: 1e18}}
		batch, err := DecodeBatch(&metadata, payload, body)
		if err != nil {
			t.Fatal(err)
		}
		batch.setDelivery(1)
		batch.entry.header.Index = 1
		history, err := DecodeHistory(History{Base: NewTable(), Headers: []*Header{batch.entry.header}}.Encode())
		if err == nil {
			history, err = DecodeHistory(History{Base: history.Base.Advance(history.Headers, 1)}.Encode())
		}
		if err != nil {
			t.Fatal(err)
		}
		var actual []HostHash
		for _, service := range history.Base.Streams[metadata.Stream].Services {
			actual = append(actual, service.FirstHost)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("version=%d has hosts=%v, expected %v", version, actual, expected)
		}
		batch.Discard()
	}
}

func TestRepeatedServicesAreKeptForAnotherHost(t *testing.T) {
	r := &replica{lastDeclarations: map[model.StreamKey]*Header{}}
	var headers []*Header
	for index, host := range []string{"a", "a", "b"} {
		headers = append(headers, &Header{
			Index: uint64(index + 1), Stream: testStream, IsDeclared: true, Times: model.TimeRange{Start: 1, End: 2},
			Services: []string{"ledger"}, ServiceHosts: []HostHash{HashHost(host)},
		})
		r.removeKnownServicesLocked(headers[index])
	}
	host := NewTable().Advance(headers, 3).Streams[testStream].Services[0].FirstHost
	if host != SeveralHosts || headers[1].Services != nil {
		t.Errorf("first_host=%d repeated_services=%q, expected %d and none", host, headers[1].Services, SeveralHosts)
	}
}
