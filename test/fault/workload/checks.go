package workload

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/client"
)

// SpreadSource is the X-Source-Id of a sender in each of the packages stocksenders and replay.
const SpreadSource = "named-gateway"

// CheckSpreadSource returns an error unless SpreadSource has the streams of spread batches in several shards.
func CheckSpreadSource(ctx context.Context, connection *client.Client) error {
	snapshot, err := connection.CreateSnapshot(ctx)
	if err != nil {
		return err
	}
	streams, err := connection.ListCoverage(ctx, snapshot.ID, client.CoverageFilter{Source: SpreadSource})
	sessions := map[string]bool{}
	for _, stream := range streams {
		sessions[stream.Session] = true
	}
	if delete(sessions, ""); err == nil && len(sessions) < 2 {
		return fmt.Errorf("source=%q has spread_sessions=%v, expected at least 2", SpreadSource, sessions)
	}
	return err
}

// CheckActiveShards returns an error unless at least minCount shards take batches.
func CheckActiveShards(ctx context.Context, connection *client.Client, minCount int) error {
	status, err := connection.GetStatus(ctx)
	if count := status.CountActiveShards(); err == nil && count < minCount {
		return fmt.Errorf("active_shard_count=%d, expected at least %d", count, minCount)
	}
	return err
}
