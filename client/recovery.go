package client

import (
	"context"
	"net/http"
	"time"
)

// RecoveryRequest names the nodes that are permanently lost.
type RecoveryRequest struct {
	Nodes []string `json:"nodes,omitempty"`
	// AcceptLoss runs the recovery. Otherwise it is only described.
	AcceptLoss bool `json:"accept_loss"`
}

// Recovery describes how a cluster continues without some nodes, and what it gives up.
type Recovery struct {
	Applied bool `json:"applied"`
	// EndsSnapshots is false if nothing is lost. The nodes are then only declared lost.
	EndsSnapshots bool `json:"ends_snapshots"`
	// CatalogSource is the node from which the catalog restarts, or "" if it has a majority.
	CatalogSource string           `json:"catalog_source"`
	Shards        []RecoveredShard `json:"shards"`
	LostParts     TierUsage        `json:"lost_parts"`
	LostPartRows  int64            `json:"lost_part_rows"`
	// LosesBatchIndex means that a resend can report surviving records as rejected.
	LosesBatchIndex bool          `json:"loses_batch_index"`
	Gaps            []RecoveryGap `json:"gaps"`
	// SilentHolders are further nodes that do not answer, and without which some parts are unreadable.
	SilentHolders []string `json:"silent_holders,omitempty"`
	// LaterRestorePoint is that of a backup that the lost nodes have written since their last contact, or zero.
	LaterRestorePoint time.Time `json:"later_restore_point,omitzero"`
	// BucketError is why the bucket could not be checked or fenced. The next backup then writes the fence.
	BucketError string `json:"bucket_error,omitempty"`
}

// RecoveredShard is a shard that has lost its majority.
type RecoveredShard struct {
	ID     int    `json:"id"`
	Source string `json:"source"`  // The node on which it restarts.
	HasLog bool   `json:"has_log"` // Otherwise it continues from its last flush.
}

// RecoveryGap is a period in which acknowledged records can be missing.
type RecoveryGap struct {
	Tenant string    `json:"tenant"` // Empty for all tenants.
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
}

// Recover describes or runs the restart of the shards and the catalog that have lost their majority.
func (c *Client) Recover(ctx context.Context, request RecoveryRequest) (recovery Recovery, err error) {
	_, err = c.Call(ctx, http.MethodPost, "/api/v1/admin/recover", request, &recovery)
	return recovery, err
}
