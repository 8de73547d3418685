package health

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// StorageFailures is what only a node itself knows about copies, objects, backups and its retention settings.
type StorageFailures struct {
	DamagedCopies    []model.CopyID `cbor:"1,keyasint,omitempty"` // Local files that failed their last verification.
	UnverifiedBytes  int64          `cbor:"2,keyasint,omitempty"` // Of the files not verified since the node's start.
	DamagedObjects   []string       `cbor:"3,keyasint,omitempty"` // Their keys.
	ObjectScrubDelay time.Duration  `cbor:"4,keyasint,omitempty"` // Zero unless the scrub misses its interval.
	Backup           string         `cbor:"5,keyasint,omitempty"` // The error of the planner's last backup.
	// HasOtherRetention means that the node's configuration differs from the cluster's retention policy.
	HasOtherRetention bool `cbor:"6,keyasint,omitempty"`
}
