// Package bucket writes the objects of parts, and decides which of them are lost.
//
// Invariant: a node changes objects only once it has confirmed that its object store is the cluster's.
package bucket

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
)

const (
	// uploadRetryDelay is how long new parts wait for no upload after one has failed, unless another succeeds.
	uploadRetryDelay = time.Minute
	maxQueuedObjects = 64
	// ObjectKeyPrefix starts each result of GetObjectKey.
	ObjectKeyPrefix  = "parts/"
	clusterKeyPrefix = "clusters/"
)

// ErrNoObjectStore is the error of a node without object_store.url.
var ErrNoObjectStore = model.Errorf(model.CodeUnavailable, "this node has no object store configured")

// Bucket is this node's access to the cluster's objects. It is safe for concurrent use.
type Bucket struct {
	*member.Node
	Client *objstore.Client // Nil if this node has no object store.

	guard           locationGuard
	uploadRetryTime atomic.Pointer[time.Time]
	slowUntil       atomic.Pointer[time.Time]
	objectsToVerify chan *catalog.Part
	missingObjects  sync.Map // By CopyID, the time.Time at which a lookup has first missed an object.
	lostObjects     sync.Map // The CopyIDs of the objects that are known to be lost.
}

// New registers the bucket's RPC methods. objects can be nil.
func New(node *member.Node, objects *objstore.Client) *Bucket {
	b := &Bucket{
		Node: node, Client: objects, guard: locationGuard{slot: semaphore.NewWeighted(1)},
		objectsToVerify: make(chan *catalog.Part, maxQueuedObjects),
	}
	rpc.Register(b.Transport, bucketAddressMethod, b.getBucketAddress)
	rpc.Register(b.Transport, findLostObjectsMethod, b.findLostObjects)
	rpc.Register(b.Transport, findMarkersMethod, b.findMarkers)
	return b
}

// IsWriteThrough reports whether hot and warm parts get an object too.
func (b *Bucket) IsWriteThrough() bool { return b.Client != nil }

// ThirdFilePolicy says when a part without an object gets a third file.
type ThirdFilePolicy uint8

// The policies.
const (
	// SpareThirdFile uses only spare capacity. The file covers undetected corruption beside the loss of a machine.
	SpareThirdFile ThirdFilePolicy = iota
	// RequiredThirdFile makes the part survive the same losses as the log of a shard with five voters.
	RequiredThirdFile
)

// GetThirdFilePolicy returns the policy for the current voters and bucket.
func (b *Bucket) GetThirdFilePolicy() ThirdFilePolicy {
	if b.IsWriteThrough() && b.Catalog.State().GetQuorumSize() == catalog.MaxFileCount {
		return RequiredThirdFile
	}
	return SpareThirdFile
}

// HasUploadFailed reports whether this node's last upload has failed less than uploadRetryDelay ago.
func (b *Bucket) HasUploadFailed() bool {
	retryTime := b.uploadRetryTime.Load()
	return retryTime != nil && time.Now().Before(*retryTime)
}

// RecordSlowUpload notes that a merge has stopped waiting for an upload.
func (b *Bucket) RecordSlowUpload() { b.slowUntil.Store(new(time.Now().Add(uploadRetryDelay))) }

// IsSlowOrFailing reports whether HasUploadFailed, or RecordSlowUpload was called less than uploadRetryDelay ago.
func (b *Bucket) IsSlowOrFailing() bool {
	slowUntil := b.slowUntil.Load()
	return b.HasUploadFailed() || slowUntil != nil && time.Now().Before(*slowUntil)
}

// ObjectTargets requests the reservation of one object.
var ObjectTargets = []catalog.Location{{Tier: model.Cold}}

// WriteObject returns once the object has been read back from the cluster's location.
func (b *Bucket) WriteObject(ctx context.Context, key string, data []byte) error {
	err := b.ConfirmLocation(ctx, true)
	if err == nil {
		err = b.Client.Put(ctx, key, data)
	}
	if err == nil {
		b.uploadRetryTime.Store(nil)
	} else if ctx.Err() == nil {
		b.uploadRetryTime.Store(new(time.Now().Add(uploadRetryDelay)))
	}
	return err
}

// GetObjectID returns zero for a part without an object.
func GetObjectID(entry *catalog.Part) model.CopyID {
	object, _ := entry.GetObject()
	return object.Copy
}

// GetObjectKey returns the key of a cold copy. The hash spreads consecutive IDs over 256 prefixes, because S3 limits
// the request rate per prefix.
func GetObjectKey(id model.CopyID) string {
	name := fmt.Sprintf("%016x", uint64(id))
	return fmt.Sprintf("%s%02x/%s%s", ObjectKeyPrefix, byte(xxh3.HashString(name)), name, disk.CopySuffix)
}

// ParseObjectKey is the inverse of GetObjectKey. isPart is false for any other key.
func ParseObjectKey(key string) (_ model.CopyID, isPart bool) {
	id, err := strconv.ParseUint(strings.TrimSuffix(path.Base(key), disk.CopySuffix), 16, 64)
	return model.CopyID(id), err == nil && GetObjectKey(model.CopyID(id)) == key
}

// ListClusterIDs returns the clusters that have written the marker that precedes their first object. It can repeat one.
func ListClusterIDs(ctx context.Context, objects *objstore.Client) (ids []uint64, err error) {
	err = objects.List(ctx, clusterKeyPrefix, func(object objstore.Object) {
		// The markers of nodes are one level deeper.
		if id, err := strconv.ParseUint(strings.TrimPrefix(path.Dir(object.Key), clusterKeyPrefix), 16, 64); err == nil {
			ids = append(ids, id)
		}
	})
	return ids, err
}

// QueueObjectVerification asks the scrub to verify the object of entry, if it has one, because a read has failed.
func (b *Bucket) QueueObjectVerification(entry *catalog.Part) {
	if entry.HasObject() {
		select {
		case b.objectsToVerify <- entry:
		default: // The next failed read queues it again.
		}
	}
}

// TakeQueuedVerifications empties the queue of QueueObjectVerification. Only one goroutine may call it.
func (b *Bucket) TakeQueuedVerifications() (parts []*catalog.Part) {
	for range len(b.objectsToVerify) {
		parts = append(parts, <-b.objectsToVerify)
	}
	return parts
}
