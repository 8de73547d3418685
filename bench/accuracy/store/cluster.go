package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/otlp"
)

const maxConcurrentStreams = 32

// Cluster is one tenant of a cluster of any release.
type Cluster struct {
	*client.Client
	snapshotID string
}

// LoadCluster sends the batches of input to the empty tenant of tenantClient, and pins a snapshot of them.
func LoadCluster(ctx context.Context, tenantClient *client.Client, input *Input) (*Cluster, error) {
	streams := map[Stream][]client.Batch{}
	for index, batch := range input.Batches {
		if batch.Format != otlp.FormatOTLP {
			return nil, fmt.Errorf("batch index=%d is not OTLP: %w", index, errors.ErrUnsupported)
		}
		streams[batch.Stream] = append(streams[batch.Stream], client.Batch{
			StreamKey: client.StreamKey{Source: batch.Service, Signal: client.Signal(batch.Signal.String())},
			Payload:   client.Payload{Body: batch.Payload},
		})
	}
	var mutex sync.Mutex
	var tokens []string
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentStreams)
	for stream, batches := range streams {
		if watermark, isDeclared := input.Watermarks[stream]; isDeclared {
			for index := range batches {
				batches[index].Sequence = uint64(index + 1)
			}
			batches[len(batches)-1].Watermark = watermark
		}
		group.Go(func() error {
			for _, batch := range batches {
				acknowledgement, err := tenantClient.SendBatch(groupContext, batch)
				if err != nil {
					return err
				}
				mutex.Lock()
				tokens = append(tokens, acknowledgement.CommitToken)
				mutex.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	snapshot, err := tenantClient.CreateSnapshot(ctx, tokens...)
	return &Cluster{tenantClient, snapshot.ID}, err
}

// Investigate returns the report for request as JSON.
func (c *Cluster) Investigate(
	ctx context.Context, request client.InvestigationRequest,
) (report json.RawMessage, err error) {
	request.Snapshot = c.snapshotID
	_, err = c.Call(ctx, http.MethodPost, "/api/v1/investigations", request, &report)
	return report, err
}
