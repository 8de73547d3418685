package objstore

import (
	"context"
	"net/http"

	"github.com/minio/minio-go/v7"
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

// HasVersioning returns the store's last answer to whether all buckets have versioning, or nil before the first.
func (m *Monitor) HasVersioning() *bool { return m.hasVersioning.Load() }
