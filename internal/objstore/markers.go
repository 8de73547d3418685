package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// Address tells where a Client stores its objects. Clients with different Hosts can still reach the same server.
type Address struct {
	Hosts string // Comma-separated, in the order of Options.URL.
	Paths string // Likewise, the buckets and prefixes.
}

// GetAddress returns the normalized form of Options.URL.
func (c *Client) GetAddress() Address {
	var hosts, paths []string
	for _, target := range c.endpoints {
		hosts, paths = append(hosts, target.host), append(paths, target.bucket+"/"+target.prefix)
	}
	return Address{Hosts: strings.Join(hosts, ","), Paths: strings.Join(paths, ",")}
}

// GetRetryTimeout returns Options.RetryTimeout or its default.
func (c *Client) GetRetryTimeout() time.Duration { return c.retryTimeout }

// ListMarkerKeys returns one key with prefix for each URL. A client with another list of URLs does not find them all.
func (c *Client) ListMarkerKeys(prefix string) []string {
	return c.listKeyPerEndpoint(fmt.Sprintf("%s%d-", prefix, len(c.endpoints)))
}

// PutMarkers writes a small object under each key, without waiting until it is visible.
func (c *Client) PutMarkers(ctx context.Context, keys []string) error {
	return admission.ForEach(ctx, len(keys), len(keys), func(ctx context.Context, index int) error {
		return c.upload(ctx, keys[index], []byte(keys[index]))
	})
}

// EnsureMarker returns once key has been read. It writes only a missing one, because a second write could hide it again, so
// that an operation that is interrupted and repeated would never see it.
func (c *Client) EnsureMarker(ctx context.Context, key string) error {
	if exists, err := c.HasObject(ctx, key, 0); err != nil || exists {
		return err
	}
	return c.Put(ctx, key, []byte(key))
}

// VerifyMarkers reads the objects of PutMarkers.
func (c *Client) VerifyMarkers(ctx context.Context, keys []string) error {
	return admission.ForEach(ctx, len(keys), len(keys), func(ctx context.Context, index int) error {
		return c.Verify(ctx, keys[index], int64(len(keys[index])), xxh3.HashString(keys[index]))
	})
}

// HasKeyPerURL reports whether each URL to which some of keys belong shows one of those now.
func (c *Client) HasKeyPerURL(ctx context.Context, keys []string) (bool, error) {
	hasKey := map[*endpoint]bool{}
	for _, key := range keys {
		target := c.getEndpoint(key)
		if hasKey[target] {
			continue
		}
		var err error
		if hasKey[target], err = c.HasObject(ctx, key, 0); err != nil {
			return false, err
		}
	}
	for _, isFound := range hasKey {
		if !isFound {
			return false, nil
		}
	}
	return true, nil
}

// HasObject reports whether key shows an object now that is not known to be shorter than minSizeBytes. It reads
// one byte.
func (c *Client) HasObject(ctx context.Context, key string, minSizeBytes int64) (exists bool, err error) {
	target, hasResponse := c.getEndpoint(key), false
	err = c.retry(ctx, target, "lookup", key, 0, func(ctx context.Context) error {
		body, err := target.openRange(ctx, key, max(minSizeBytes-1, 0), 1)
		isTruncated := errors.Is(err, errTruncated)
		hasResponse = !isCertificateError(err)
		exists = err == nil || (isTruncated && minSizeBytes == 0)
		if err == nil {
			defer func() { _ = body.Close() }()
			_, err = io.ReadFull(body, make([]byte, 1)) // A store that sends only headers is failing.
			exists = err == nil
			return err
		} else if !isTruncated && minio.ToErrorResponse(err).Code != minio.NoSuchKey {
			return err
		}
		return nil
	})
	if hasResponse && model.HasCode(err, model.CodeMisconfigured) {
		err = c.confirmMissingKey(ctx, key, err)
	}
	return exists, err
}

// ReadSmallObject returns all of an object that need not exist, or nil if key shows none now.
func (c *Client) ReadSmallObject(ctx context.Context, key string) (data []byte, err error) {
	target := c.getEndpoint(key)
	err = c.retry(ctx, target, "lookup", key, 0, func(ctx context.Context) error {
		body, _, _, err := target.core.GetObject(ctx, target.bucket, target.prefix+key, minio.GetObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return nil
		} else if err != nil {
			return err
		}
		defer func() { _ = body.Close() }()
		data, err = io.ReadAll(body)
		return err
	})
	if model.HasCode(err, model.CodeMisconfigured) {
		err = c.confirmMissingKey(ctx, key, err)
	}
	return data, err
}

// WriteSmallObject is Put without the wait for the object's visibility.
func (c *Client) WriteSmallObject(ctx context.Context, key string, data []byte) error {
	return c.upload(ctx, key, data)
}

// confirmMissingKey returns nil if a listing lacks key, whose lookup has failed with refusal. S3 answers 403 for a
// missing key unless the policy grants s3:ListBucket for that request.
func (c *Client) confirmMissingKey(ctx context.Context, key string, refusal error) error {
	isListed := false
	err := c.List(ctx, key, func(object Object) { isListed = isListed || object.Key == key })
	switch {
	case isListed:
		return refusal
	case model.HasCode(err, model.CodeMisconfigured):
		return model.Errorf(model.CodeMisconfigured, "cannot tell whether an object exists; check the credentials, "+
			"and that the bucket's policy grants s3:GetObject and s3:ListBucket: %v", err)
	default:
		return err
	}
}
