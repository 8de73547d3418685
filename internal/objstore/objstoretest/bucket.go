// Package objstoretest provides an object store in memory, for tests of derived data.
package objstoretest

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

// Bucket is an object store in memory. The zero value is empty.
type Bucket struct {
	Objects         sync.Map
	IsDown          atomic.Bool
	IsListingBehind atomic.Bool // Listings omit all objects.
}

// HasUploadFailed reports whether b is down.
func (b *Bucket) HasUploadFailed() bool { return b.IsDown.Load() }

func (b *Bucket) checkAvailability() error {
	if b.IsDown.Load() {
		return model.Errorf(model.CodeUnavailable, "the bucket is down")
	}
	return nil
}

// WriteObject stores the object even if it fails, as a request whose response is lost does.
func (b *Bucket) WriteObject(_ context.Context, key string, data []byte) error {
	b.Objects.Store(key, slices.Clone(data))
	return b.checkAvailability()
}

// ReadRange is objstore.Client.ReadRange.
func (b *Bucket) ReadRange(_ context.Context, key string, offset, length int64) ([]byte, error) {
	data, exists := b.Objects.Load(key)
	if err := b.checkAvailability(); err != nil || !exists {
		return nil, cmp.Or(err, objstore.ErrMissing)
	}
	return slices.Clone(data.([]byte)[offset:][:length]), nil
}

// ListKeys returns the sorted keys of all objects.
func (b *Bucket) ListKeys() (keys []string) {
	for key := range b.Objects.Range {
		keys = append(keys, key.(string))
	}
	slices.Sort(keys)
	return keys
}

// List is objstore.Client.List.
func (b *Bucket) List(_ context.Context, prefix string, visit func(objstore.Object)) error {
	for _, key := range b.ListKeys() {
		if strings.HasPrefix(key, prefix) && !b.IsListingBehind.Load() {
			visit(objstore.Object{Key: key})
		}
	}
	return b.checkAvailability()
}

// Delete removes the object even if it fails.
func (b *Bucket) Delete(_ context.Context, key string) error {
	b.Objects.Delete(key)
	return b.checkAvailability()
}

// DamageObject deletes a random object, or flips one of its bits.
func (b *Bucket) DamageObject(random *rand.Rand) {
	if keys := b.ListKeys(); len(keys) > 0 {
		key := keys[random.IntN(len(keys))]
		if data, exists := b.Objects.LoadAndDelete(key); exists && random.IntN(2) == 0 {
			damagedData := slices.Clone(data.([]byte))
			damagedData[random.IntN(len(damagedData))] ^= 1
			b.Objects.Store(key, damagedData)
		}
	}
}
