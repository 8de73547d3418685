package objstore

import (
	"context"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

// ProbeObject reads the first byte of an existing object in one attempt, with the timeout that a query has outside an
// outage. A success ends an outage. A failure is not recorded, so that only the requests of callers can begin one.
func (c *Client) ProbeObject(ctx context.Context, key string) error {
	target, startTime := c.getEndpoint(key), time.Now()
	var options minio.GetObjectOptions
	_ = options.SetRange(0, 0) // The range is valid.
	err := runWithStallTimeout(ctx, target.queryTimeout.getTimeout(), func(ctx context.Context) error {
		body, _, _, err := target.core.GetObject(ctx, target.bucket, target.prefix+key, options)
		if err != nil {
			return err
		}
		defer func() { _ = body.Close() }()
		_, err = io.ReadFull(body, make([]byte, 1))
		return err
	})
	if err == nil {
		target.queryTimeout.observeSuccess(startTime, time.Now())
		target.outage.observe(startTime, time.Now(), true)
	}
	return err
}

// probeDuringOutage runs at most one ProbeObject for target in the background. It detects the end of an outage after
// which the store is too slow for the short attempts of reads.
func (c *Client) probeDuringOutage(ctx context.Context, target *endpoint, key string) {
	if target.outage.isActive(time.Now()) && target.isProbing.CompareAndSwap(false, true) {
		go func() {
			defer target.isProbing.Store(false)
			_ = c.ProbeObject(context.WithoutCancel(ctx), key) // The next read starts another.
		}()
	}
}
