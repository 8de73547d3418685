// Package objstore is the client of an S3-compatible object store that may be slow and eventually consistent.
//
// Keys are written once. Readers name only objects that are known to exist, so 404 is retried like any transient error.
package objstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// Options configures a Client. The YAML keys are those of the object_store configuration section.
type Options struct {
	// URL is http[s]://host[:port][/bucket[/prefix]]. The default bucket is "epochstore". With several
	// comma-separated URLs, a hash of the key selects one, so the list must not change once it holds data.
	URL    string `yaml:"url"`
	Region string `yaml:"region"` // The default is us-east-1.
	// AccessKeyID and SecretAccessKey default to AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and then to anonymous access.
	AccessKeyID     string `yaml:"access_key_id"`
	SecretAccessKey string `yaml:"secret_access_key"`
	// UseInstanceRole takes credentials from the cloud metadata service, which is never contacted otherwise.
	UseInstanceRole bool `yaml:"use_instance_role"`
	// RetryTimeout is the time after which a failing operation is not attempted again. The default is 30 s.
	RetryTimeout time.Duration `yaml:"retry_timeout"`
}

// Client is safe for concurrent use.
type Client struct {
	endpoints    []*endpoint
	retryTimeout time.Duration
	latency      latencyEstimator
}

type endpoint struct {
	core   *minio.Core
	bucket string
	prefix string // Empty, or ends with a slash.
	outage outageDetector
}

// Object is an entry of a listing.
type Object struct {
	Key       string
	SizeBytes int64
}

// New returns a Client. It sends no request.
func New(options Options) (*Client, error) {
	client := &Client{retryTimeout: cmp.Or(options.RetryTimeout, 30*time.Second)}
	for rawURL := range strings.SplitSeq(options.URL, ",") {
		parsed, err := url.Parse(strings.TrimSpace(rawURL))
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"object store url=%q is not of the form http[s]://host[:port][/bucket[/prefix]]", rawURL)
		}
		isSecure := parsed.Scheme == "https"
		transport, err := minio.DefaultTransport(isSecure)
		if err != nil {
			return nil, fmt.Errorf("create transport for url=%q: %w", rawURL, err)
		}
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 1024, 1024
		core, err := minio.NewCore(parsed.Host, &minio.Options{
			Creds:     options.getCredentials(),
			Secure:    isSecure,
			Transport: transport,
			Region:    cmp.Or(options.Region, "us-east-1"),
			// One attempt: this package retries, because it must also retry 404 and truncated bodies.
			MaxRetries: 1,
		})
		if err != nil {
			return nil, model.Errorf(model.CodeInvalidArgument, "object store url=%q: %v", rawURL, err)
		}
		bucket, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
		if prefix != "" {
			prefix += "/"
		}
		client.endpoints = append(client.endpoints, &endpoint{core: core, bucket: cmp.Or(bucket, "epochstore"), prefix: prefix})
	}
	return client, nil
}

func (o *Options) getCredentials() *credentials.Credentials {
	switch {
	case o.AccessKeyID != "":
		return credentials.NewStaticV4(o.AccessKeyID, o.SecretAccessKey, "")
	case o.UseInstanceRole:
		return credentials.NewIAM("")
	default:
		return credentials.NewEnvAWS()
	}
}

func (c *Client) getEndpoint(key string) *endpoint {
	return c.endpoints[xxh3.HashString(key)%uint64(len(c.endpoints))]
}

// Put writes an object, and returns once it has been read back with the same contents.
func (c *Client) Put(ctx context.Context, key string, data []byte) error {
	target, size := c.getEndpoint(key), int64(len(data))
	err := c.retry(ctx, target, "put", key, size, func(ctx context.Context) error {
		// The read-back below checks the contents, at a fraction of the CPU time of SHA-256.
		_, err := target.core.PutObject(ctx, target.bucket, target.prefix+key, bytes.NewReader(data), size, "", "",
			minio.PutObjectOptions{DisableContentSha256: true})
		return err
	})
	if err != nil {
		return err
	}
	return c.Verify(ctx, key, size, xxh3.Hash(data))
}

// Verify reads a whole object, and returns CodeCorrupt if its XXH3 checksum differs from expectedChecksum.
func (c *Client) Verify(ctx context.Context, key string, sizeBytes int64, expectedChecksum uint64) error {
	target, hasher := c.getEndpoint(key), xxh3.New()
	err := c.retry(ctx, target, "verify", key, sizeBytes, func(ctx context.Context) error {
		body, _, _, err := target.core.GetObject(ctx, target.bucket, target.prefix+key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer func() { _ = body.Close() }()
		hasher.Reset()
		_, err = io.Copy(hasher, newProgressReader(ctx, body))
		return err
	})
	if err == nil && hasher.Sum64() != expectedChecksum {
		return model.Errorf(model.CodeCorrupt, "object key=%s has checksum=%016x, expected %016x", key, hasher.Sum64(), expectedChecksum)
	}
	return err
}

// ReadRange returns length bytes of an object that is known to exist, starting at offset.
func (c *Client) ReadRange(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	if length == 0 {
		return nil, nil
	}
	target := c.getEndpoint(key)
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, model.Errorf(model.CodeInvalidArgument, "read key=%s offset=%d length=%d: %v", key, offset, length, err)
	}
	read := func(ctx context.Context, attempt admission.Attempt) ([]byte, error) {
		start := time.Now()
		body, _, _, err := target.core.GetObject(ctx, target.bucket, target.prefix+key, options)
		if err != nil {
			return nil, err
		}
		defer func() { _ = body.Close() }()
		attempt.ReportProgress()
		c.latency.observe(time.Since(start))
		buffer := make([]byte, length)
		_, err = io.ReadFull(newProgressReader(ctx, body), buffer)
		return buffer, err
	}
	err = c.retry(ctx, target, readOperation, key, length, func(ctx context.Context) (err error) {
		data, err = admission.Hedge(ctx, admission.HedgeOptions{
			AttemptCount: maxHedgedRequests, Delay: c.latency.getHedgeDelay(),
			IsFinal: func(error) bool { return true }, // The retry budget applies to failures.
		}, read)
		return err
	})
	return data, err
}

// Delete removes an object. Deleting an absent object succeeds.
func (c *Client) Delete(ctx context.Context, key string) error {
	target := c.getEndpoint(key)
	return c.retry(ctx, target, "delete", key, 0, func(ctx context.Context) error {
		err := target.core.RemoveObject(ctx, target.bucket, target.prefix+key, minio.RemoveObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return nil
		}
		return err
	})
}

// List calls visit for the objects whose key starts with prefix. It may omit new objects and include deleted ones.
func (c *Client) List(ctx context.Context, prefix string, visit func(Object)) error {
	for _, target := range c.endpoints {
		options := minio.ListObjectsOptions{Prefix: target.prefix + prefix, Recursive: true, MaxKeys: listPageSize}
		for isComplete := false; !isComplete; {
			err := c.retry(ctx, target, "list", prefix, 0, func(ctx context.Context) error {
				objectCount := 0
				for info := range target.core.ListObjectsIter(ctx, target.bucket, options) {
					if info.Err != nil {
						return info.Err
					}
					options.StartAfter = info.Key
					visit(Object{Key: strings.TrimPrefix(info.Key, target.prefix), SizeBytes: info.Size})
					if objectCount++; objectCount == listPageSize {
						return nil
					}
				}
				isComplete = ctx.Err() == nil
				return ctx.Err()
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
