package objstore

import (
	"context"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// Versioning tells whether the buckets keep the earlier versions of overwritten and deleted objects.
type Versioning string

// The values of Versioning. They appear in the status API.
const (
	VersioningUnknown  Versioning = "unknown"  // A request has failed, as without s3:GetBucketVersioning.
	VersioningEnabled  Versioning = "enabled"  // At every URL.
	VersioningDisabled Versioning = "disabled" // At some URL, it is off, suspended or not implemented.
)

// fetchVersioning sends one request per endpoint. A failure is no evidence of an outage, and is not recorded.
func (c *Client) fetchVersioning(ctx context.Context) Versioning {
	ctx, cancel := context.WithTimeout(ctx, baseAttemptTimeout)
	defer cancel()
	versioning := VersioningEnabled
	for _, target := range c.endpoints {
		configuration, err := target.core.GetBucketVersioning(ctx, target.bucket)
		if err != nil && minio.ToErrorResponse(err).StatusCode != http.StatusNotImplemented {
			versioning = VersioningUnknown
		} else if !configuration.Enabled() {
			return VersioningDisabled
		}
	}
	return versioning
}

// GetVersioning returns the last answer of the store.
func (m *Monitor) GetVersioning() Versioning {
	if versioning := m.versioning.Load(); versioning != nil {
		return *versioning
	}
	return VersioningUnknown
}
