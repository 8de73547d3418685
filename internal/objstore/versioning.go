package objstore

import (
	"context"
	"io"
	"net/http"

	"github.com/minio/minio-go/v7"
	"github.com/zeebo/xxh3"
)

// fetchVersioning reports whether all buckets keep the earlier versions of overwritten and deleted objects. It fails
// without the permission s3:GetBucketVersioning, so its failures do not count toward an outage.
func (c *Client) fetchVersioning(ctx context.Context) (isEnabled bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, baseAttemptTimeout)
	defer cancel()
	for _, target := range c.endpoints {
		configuration, err := target.core.GetBucketVersioning(ctx, target.bucket)
		if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
			return false, nil
		}
		if err != nil || !configuration.Enabled() {
			return false, err
		}
	}
	return true, nil
}

// ReadIntactVersion returns the contents of any version of key that has sizeBytes and the XXH3 checksum, or nil. It
// needs s3:ListBucketVersions and s3:GetObjectVersion, so its failures do not count toward an outage.
func (c *Client) ReadIntactVersion(ctx context.Context, key string, sizeBytes int64, checksum uint64) ([]byte, error) {
	target := c.getEndpoint(key)
	var intactData []byte
	err := runWithStallTimeout(ctx, baseAttemptTimeout, func(ctx context.Context) error {
		options := minio.ListObjectsOptions{Prefix: target.prefix + key, Recursive: true, WithVersions: true}
		for version := range target.core.ListObjectsIter(ctx, target.bucket, options) {
			if version.Err != nil {
				return version.Err
			}
			if version.Key != options.Prefix || version.IsDeleteMarker || version.Size != sizeBytes {
				continue
			}
			data, err := target.readVersion(ctx, version)
			if err != nil {
				return err
			}
			if xxh3.Hash(data) == checksum {
				intactData = data
				return nil
			}
		}
		return ctx.Err()
	})
	return intactData, err
}

func (e *endpoint) readVersion(ctx context.Context, version minio.ObjectInfo) ([]byte, error) {
	options := minio.GetObjectOptions{VersionID: version.VersionID}
	body, _, _, err := e.core.GetObject(ctx, e.bucket, version.Key, options)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	data := make([]byte, version.Size)
	_, err = io.ReadFull(newProgressReader(ctx, body), data)
	return data, err
}

// HasVersioning returns the store's last answer to whether all buckets have versioning, or nil before the first.
func (m *Monitor) HasVersioning() *bool { return m.hasVersioning.Load() }
