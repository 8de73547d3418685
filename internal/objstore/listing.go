package objstore

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	listingPollInterval = 250 * time.Millisecond
	// listingTimeoutFactor multiplies the retry timeout, because listings can lag behind reads.
	listingTimeoutFactor = 4
)

// WaitForCurrentListings returns once listings include the objects that were written before the first call with
// markerPrefix. It writes a marker to each URL and waits until those are listed, and then for half as long again,
// because a store need not list objects in the order of their writes.
func (c *Client) WaitForCurrentListings(ctx context.Context, markerPrefix string) error {
	startTime, unlistedKeys := time.Now(), c.listKeyPerEndpoint(markerPrefix)
	err := admission.ForEach(ctx, len(unlistedKeys), len(unlistedKeys), func(ctx context.Context, index int) error {
		return c.EnsureMarker(ctx, unlistedKeys[index])
	})
	if err != nil {
		return err
	}
	for len(unlistedKeys) > 0 {
		err := c.List(ctx, markerPrefix, func(object Object) {
			unlistedKeys = slices.DeleteFunc(unlistedKeys, func(key string) bool { return key == object.Key })
		})
		if err != nil {
			return err
		}
		delay := listingPollInterval
		if len(unlistedKeys) == 0 {
			delay = time.Since(startTime) / 2
		}
		isOverdue := len(unlistedKeys) > 0 && time.Since(startTime) > listingTimeoutFactor*c.retryTimeout
		if isOverdue || admission.Sleep(ctx, delay) != nil {
			return model.Errorf(model.CodeUnavailable, "the object store's listings are not current after elapsed=%s",
				time.Since(startTime).Round(time.Second))
		}
	}
	return nil
}

// DeleteListingMarkers deletes the objects of WaitForCurrentListings.
func (c *Client) DeleteListingMarkers(ctx context.Context, markerPrefix string) error {
	keys := c.listKeyPerEndpoint(markerPrefix)
	return admission.ForEach(ctx, len(keys), len(keys), func(ctx context.Context, index int) error { return c.Delete(ctx, keys[index]) })
}
