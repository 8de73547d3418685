package ingest

import (
	"context"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

// fixedCatalog has only the method that the search for a leader calls.
type fixedCatalog struct {
	shard.Catalog
	state *catalog.State
}

func (c fixedCatalog) State() *catalog.State { return c.state }

// newForwardingService returns a service whose batches all reach another node, which answers with respond.
func newForwardingService(t *testing.T, respond func(*routedBatch) error) *Service {
	leader, transport, state := rpctest.NewTransport(t, 1), rpctest.NewTransport(t, 2), newCatalog(t, 0, true)
	result := state.Apply(state.GetIndex()+1, catalog.EncodeCommand(catalog.Command{RegisterNode: &catalog.Node{
		Peer: leader.Self(), Name: "a", Roles: catalog.RoleHot, MaxVersion: model.MaxClusterVersion,
	}}))
	if result.Error != nil {
		t.Fatal(result.Error)
	}
	leader.Handle(appendMethod, func(_ context.Context, _ model.Peer, request []byte) ([]byte, error) {
		batch, err := decodeRoutedBatch(request)
		return encodeResponse(Result{}, respond(batch)), err
	})
	shards := shard.NewManager(shard.Options{Transport: transport, Catalog: fixedCatalog{state: state}})
	return NewService(Options{Transport: transport, Catalog: state, Shards: shards})
}

func writeLogsOfHost(t *testing.T, service *Service, host string) error {
	_, err := service.Write(t.Context(), Request{
		Tenant: "tenant", Signal: model.Logs, RemoteAddress: "192.0.2.1:1000",
		Encoding: otlp.EncodingSnappy, Body: s2.EncodeSnappy(nil, encodeLargeLogs(host)),
	})
	return err
}

func TestUnavailableShardDelaysOnlyItsOwnSource(t *testing.T) {
	for host, expectedSources := range map[string][]string{"a": {"a"}, "b": {"a", "b"}} {
		sources, isDown := make(chan string, 100), make(chan struct{})
		service := newForwardingService(t, func(batch *routedBatch) error {
			select {
			case <-isDown:
				if sources <- batch.Metadata.Stream.Source; batch.Metadata.Stream.Source == "a" {
					return model.Errorf(model.CodeUnavailable, "the shard has no quorum")
				}
			default:
			}
			return nil
		})
		for range minSourceRepeatCount {
			if err := writeLogsOfHost(t, service, "a"); err != nil {
				t.Fatal(err)
			}
		}
		close(isDown)
		err := writeLogsOfHost(t, service, host)
		var actualSources []string
		for len(sources) > 0 {
			actualSources = append(actualSources, <-sources)
		}
		if (err == nil) != (host == "b") || !slices.Equal(actualSources, expectedSources) {
			t.Errorf("host=%s: error=%v and deliveries for sources=%q, expected %q", host, err, actualSources, expectedSources)
		}
	}
}

func TestRateLimitAfterAnUnknownOutcomeIsUnavailable(t *testing.T) {
	for expected, codes := range map[model.Code][]model.Code{
		model.CodeRateLimited: {model.CodeMoved, model.CodeRateLimited},
		model.CodeUnavailable: {model.CodeNotLeader, model.CodeMoved, model.CodeRateLimited},
	} {
		refusals := make(chan model.Code, len(codes))
		service := newForwardingService(t, func(*routedBatch) error {
			if len(refusals) == 0 {
				return nil
			}
			return model.Errorf(<-refusals, "refused")
		})
		for range minSourceRepeatCount {
			if err := writeLogsOfHost(t, service, "a"); err != nil {
				t.Fatal(err)
			}
		}
		for _, code := range codes {
			refusals <- code
		}
		if err := writeLogsOfHost(t, service, "b"); getCode(err) != expected {
			t.Errorf("error=%v after codes=%v, expected code=%s", err, codes, expected)
		}
	}
}

func TestSenderCannotNameASharedSource(t *testing.T) {
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, 0, true)})
	for source, expected := range map[string]model.Code{"@shared-1": model.CodeInvalidArgument, "a@shared-1": ""} {
		request := Request{Tenant: "tenant", Signal: model.Logs, Source: source, Body: encodeLargeLogs(source)}
		if _, err := service.route(t.Context(), &request, false); getCode(err) != expected {
			t.Errorf("source=%q: error=%v, expected code=%q", source, err, expected)
		}
		request.Source = ""
		if batch, err := service.route(t.Context(), &request, false); err != nil || batch.Metadata.IsShared != (expected != "") {
			t.Errorf("host=%q: batch=%+v error=%v, expected is_shared=%t", source, batch.Metadata, err, expected != "")
		}
	}
}
