// Package objstore is the client of an S3-compatible object store that may be slow and eventually consistent.
//
// Keys are written once. Readers name only objects that are known to exist, so 404 is retried like any transient error.
//
// The keys under the configured prefix are:
//
//	parts/<2 hex digits>/<copy ID>.part          A part or a manifest file. The digits spread the request rate.
//	backups/<cluster ID>/<catalog index>-<XXH3>  The catalog entries and the streams of a restore point.
//	backups/<cluster ID>/restored-<successor's ID>-<catalog index>-<XXH3>
//	                                             A marker: another cluster has adopted that backup's objects.
//	backups/<cluster ID>/running-<predecessor's ID>
//	                                             A marker: the restored cluster has run after the restore.
//	backups/<cluster ID>/fenced-<node ID>        A marker: a recovery has given up that node.
//	has-backups                                  A marker that a new cluster can read before listings show a backup.
//	erasures/<cluster ID>/<erasure ID>           The tenant, limits and start of an erasure, without its rules.
//	abandoned-backups/<cluster ID>/<catalog index>-<XXH3>
//	                                             A copy of a backup that is later than the cluster's data directories.
//	clusters/<cluster ID>/nodes/<random text>    A marker by which nodes with different host names compare locations.
//	clusters/<cluster ID>/accept-missing-objects The operator's confirmation of a location without the objects.
//	clusters/<cluster ID>/<URL count>-<number>   A marker at each URL: this location holds the cluster's objects.
//	restores/<cluster ID>/<import count>-<n>     A marker; once it is listed, so is the newest backup.
//	restores/<cluster ID>/<other text>-<n>       A marker; once it is listed, so is that of a restore or a recovery.
//	rollups/<cluster ID>/<node ID>/<random text>.pack, .manifest
//	                                             A copy of the rollups of a node.
//	lookup/<cluster ID>/<name>/<number>          A root of a lookup index, or an object of one of its runs.
//	probes/<random text>                         An object of Monitor.
package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth/certificates"
	"github.com/epochstore/epochstore/internal/model"
)

// Options configures a Client. The YAML keys are those of the object_store configuration section.
type Options struct {
	// URL is http[s]://host[:port][/bucket[/prefix]], a virtual host of Amazon S3, or s3://bucket[/prefix].
	// The default bucket is "epochstore". With several
	// comma-separated URLs, a hash of the key selects one, so the list must not change once it holds data.
	URL    string `yaml:"url"`
	Region string `yaml:"region"` // The default is that of an Amazon S3 host, then AWS_REGION, then us-east-1.
	// VirtualHosted states that the first label of a host other than Amazon S3's is the bucket.
	VirtualHosted bool `yaml:"virtual_hosted"`
	// AccessKeyID and SecretAccessKey default to AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and then to anonymous
	// access.
	AccessKeyID     string `yaml:"access_key_id"`
	SecretAccessKey string `yaml:"secret_access_key"`
	// UseInstanceRole takes credentials from the cloud metadata service, which is never contacted otherwise.
	UseInstanceRole bool `yaml:"use_instance_role"`
	// CAFile has the certificate authorities to trust instead of the system's. It is reloaded.
	CAFile string `yaml:"ca_file"`
	// Encryption is "sse-s3", "sse-kms", or empty for the bucket's default. Reads need no setting.
	Encryption string `yaml:"encryption"`
	KMSKeyID   string `yaml:"kms_key_id"` // For "sse-kms". The default is the store's own key.
	// RetryTimeout is the time after which a failing operation is not attempted again. The default is 30 s.
	RetryTimeout time.Duration `yaml:"retry_timeout"`
	// Dial, if not nil, opens every connection, and no proxy applies.
	Dial func(ctx context.Context, network, address string) (net.Conn, error) `yaml:"-"`
}

// Client is safe for concurrent use.
type Client struct {
	endpoints    []*endpoint
	retryTimeout time.Duration
	latency      latencyEstimator
	encryption   encrypt.ServerSide // Nil for the bucket's default.
	// Authorities is that of Options.CAFile, or nil.
	Authorities *certificates.Source
	// Requests counts the answered HTTP requests, with each retry and hedge. The owner registers it.
	Requests *prometheus.CounterVec
}

// Object is an entry of a listing.
type Object struct {
	Key        string
	SizeBytes  int64
	ModifiedAt time.Time
}

// New returns a Client. It sends no request.
func New(options Options) (*Client, error) {
	client := &Client{retryTimeout: cmp.Or(options.RetryTimeout, 30*time.Second)}
	client.Requests = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "epochstore_object_store_requests_total", Help: "HTTP requests that the object store has answered.",
	}, []string{"method", "code"})
	var err error
	if client.encryption, err = options.parseEncryption(); err != nil {
		return nil, err
	}
	if client.Authorities, err = certificates.Open(certificates.Files{CAFile: options.CAFile}); err != nil {
		return nil, fmt.Errorf("object_store.ca_file: %w", err)
	}
	for rawURL := range strings.SplitSeq(options.URL, ",") {
		target, err := options.newEndpoint(rawURL, client.Authorities, client.Requests)
		if err != nil && strings.Contains(options.URL, "@") { // A comma in a password splits it from its "@".
			return nil, model.Errorf(model.CodeInvalidArgument, "object store url=%q is invalid; "+
				"credentials belong in access_key_id and secret_access_key", redactURL(options.URL))
		}
		if err != nil {
			return nil, err
		}
		client.endpoints = append(client.endpoints, target)
	}
	return client, nil
}

func (c *Client) getEndpoint(key string) *endpoint {
	return c.endpoints[xxh3.HashString(key)%uint64(len(c.endpoints))]
}

// Put writes an object, and returns once it has been read back with the same contents. It does not retain data.
func (c *Client) Put(ctx context.Context, key string, data []byte) error {
	if err := c.upload(ctx, key, data); err != nil {
		return err
	}
	return c.Verify(ctx, key, int64(len(data)), xxh3.Hash(data))
}

// upload sends Content-MD5, which every S3 server supports and which satisfies buckets with Object Lock.
// Nothing relies on the ETag, which is no MD5 of an encrypted object.
func (c *Client) upload(ctx context.Context, key string, data []byte) error {
	target, size, digest := c.getEndpoint(key), int64(len(data)), md5.Sum(data)
	return c.retry(ctx, target, "put", key, size, func(ctx context.Context) error {
		body := &requestBody{reader: bytes.NewReader(data)}
		defer body.detach()
		_, err := target.core.PutObject(ctx, target.bucket, target.prefix+key, body, size,
			base64.StdEncoding.EncodeToString(digest[:]), "", minio.PutObjectOptions{DisableContentSha256: true, ServerSideEncryption: c.encryption})
		return err
	})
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
		return model.Errorf(model.CodeCorrupt, "object key=%s has checksum=%016x, expected %016x",
			key, hasher.Sum64(), expectedChecksum)
	}
	return err
}

// ReadRange returns length bytes of an object that is known to exist, starting at offset.
func (c *Client) ReadRange(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	if length == 0 {
		return nil, nil
	}
	target := c.getEndpoint(key)
	if offset < 0 || length < 0 {
		return nil, model.Errorf(model.CodeInvalidArgument, "the read of key=%s has a negative offset=%d or length=%d",
			key, offset, length)
	}
	read := func(ctx context.Context, attempt admission.Attempt) ([]byte, error) {
		start := time.Now()
		body, err := target.openRange(ctx, key, offset, length)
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
	c.probeDuringOutage(ctx, target, key)
	err = c.retry(ctx, target, readOperation, key, length, func(ctx context.Context) (err error) {
		data, err = admission.Hedge(ctx, admission.HedgeOptions{
			AttemptCount: maxHedgedRequests, Delay: c.latency.getHedgeDelay(),
			IsFinal: func(error) bool { return true }, // The retry budget applies to failures.
		}, read)
		return err
	})
	return data, err
}

// openRange returns a body that starts at offset of an object. ctx must come from runWithStallTimeout, offset must not
// be negative, and length must be positive.
func (e *endpoint) openRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	_ = options.SetRange(offset, offset+length-1) // The range is valid.
	body, response, header, err := e.core.GetObject(ctx, e.bucket, e.prefix+key, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		err = errTruncated
	}
	if err != nil {
		return nil, err
	}
	// RFC 9110 permits a server to ignore Range. It then sends the whole object, without Content-Range.
	var bodyOffset int64
	if contentRange := header.Get("Content-Range"); contentRange != "" {
		_, err = fmt.Sscanf(contentRange, "bytes %d-", &bodyOffset)
	}
	switch {
	case err != nil || bodyOffset > offset:
		err = fmt.Errorf("the response for offset=%d has Content-Range=%q", offset, header.Get("Content-Range"))
	case response.Size >= 0 && bodyOffset+response.Size < offset+length:
		err = errTruncated
	default:
		_, err = io.CopyN(io.Discard, newProgressReader(ctx, body), offset-bodyOffset)
	}
	if err != nil {
		_ = body.Close()
		return nil, err
	}
	return body, nil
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
					visit(Object{strings.TrimPrefix(info.Key, target.prefix), info.Size, info.LastModified})
					objectCount++
					if objectCount == listPageSize {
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
