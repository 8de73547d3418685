package objstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// OutageDelay is the time for which all requests to an endpoint must have failed before it has an outage.
const OutageDelay = 3 * time.Second

const (
	listPageSize      = 1000
	maxHedgedRequests = 3
	// An attempt times out after baseAttemptTimeout plus the transfer time at minBytesPerSecond. Arriving bytes
	// restart that time, because a repeated read would only add to a saturated link.
	baseAttemptTimeout = 10 * time.Second
	minBytesPerSecond  = 2 << 20
	initialLatency     = 50 * time.Millisecond
	// A client waits for a read, so during an outage a read gets one attempt, of at least outageAttemptTimeout plus the
	// transfer time.
	outageAttemptTimeout = time.Second
	// An outage is forgotten after outageExpiry, so that reads also resume from a store that has become slow.
	outageExpiry  = 30 * time.Second
	readOperation = "read"
	// A query tries two nodes, so it leaves the first after half of OutageDelay, and at least minFailureCount requests.
	minFailureCount = 3
	// outageMarker identifies the errors of IsOutage, also in the response of another node.
	outageMarker = "all recent requests to the object store have failed"
)

// IsOutage reports whether err is that of a read, on any node, that has ended early because all requests fail.
func IsOutage(err error) bool { return err != nil && strings.Contains(err.Error(), outageMarker) }

// ErrMissing accompanies CodeUnavailable when the store still has no such key or range at the retry timeout.
var ErrMissing = errors.New("the key does not exist, or its object is truncated")

// errTruncated means that an object ends before the requested range does.
var errTruncated = errors.New("the object is too short")

// retry calls attempt with jittered exponential backoff until it succeeds, isMisconfigured or the retry timeout passes.
// A read also ends during an outage of target.
func (c *Client) retry(
	ctx context.Context, target *endpoint, operation, key string, sizeBytes int64, attempt func(context.Context) error,
) error {
	defer admission.Suspend(ctx).Resume()
	mustFailFast := func() bool { return operation == readOperation && target.outage.isActive(time.Now()) }
	retryTimeout, attemptTimeout := c.retryTimeout, baseAttemptTimeout
	isQuery, isOutage, failureCount := operation == readOperation && admission.IsQuery(ctx), false, 0
	if isQuery {
		attemptTimeout = target.queryTimeout.getTimeout()
		retryTimeout = min(retryTimeout, attemptTimeout)
	}
	err := admission.Retry(ctx, retryTimeout, func() (canRetry bool, err error) {
		attemptStart, timeout := time.Now(), attemptTimeout
		if mustFailFast() {
			timeout = target.queryTimeout.getOutageTimeout()
		}
		err = runWithStallTimeout(ctx, timeout+time.Duration(sizeBytes)*(time.Second/minBytesPerSecond), attempt)
		if ctx.Err() != nil {
			return false, err
		}
		if err == nil && sizeBytes <= maxSampledBytes {
			target.queryTimeout.observeSuccess(attemptStart, time.Now())
		}
		status := minio.ToErrorResponse(err).StatusCode
		// 404 is the answer of a working store about an object that is not yet visible.
		isWorking := err == nil || status == http.StatusNotFound || errors.Is(err, errTruncated)
		target.outage.observe(attemptStart, time.Now(), isWorking)
		if !isWorking {
			target.lastError.Store(&err)
			failureCount++
		}
		isOutage = mustFailFast() ||
			(isQuery && failureCount >= minFailureCount && target.outage.getDuration(time.Now()) > OutageDelay/2)
		return !isMisconfigured(err) && !isOutage, err
	})
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case isCertificateError(err):
		return model.Errorf(model.CodeMisconfigured, "the TLS certificate of object store host=%s is not trusted; "+
			"for a private certificate authority, set object_store.ca_file to its PEM file: %v", target.host, err)
	case isEncryptionError(err):
		return model.Errorf(model.CodeMisconfigured, "the %s of key=%s failed because of the object store's encryption; "+
			"check object_store.encryption and the KMS key: %v", operation, key, err)
	case isMisconfigured(err):
		return model.Errorf(model.CodeMisconfigured,
			"the object store refused the %s of bucket=%s key=%s with code=%s; check object_store.url, its region and its credentials: %v",
			operation, target.bucket, key, minio.ToErrorResponse(err).Code, err)
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey, errors.Is(err, errTruncated):
		failure := model.Errorf(model.CodeUnavailable, "object store %s of key=%s failed", operation, key)
		return fmt.Errorf("%w: %w", failure, ErrMissing)
	case isOutage:
		return model.Errorf(model.CodeUnavailable, "%s, as has the read of key=%s: %v", outageMarker, key, err)
	default:
		return model.Errorf(model.CodeUnavailable, "object store %s of key=%s failed: %v", operation, key, err)
	}
}

func isCertificateError(err error) bool {
	return errors.As(err, new(*tls.CertificateVerificationError))
}

// isMisconfigured reports whether err is due to the credentials, the permissions, the trusted certificates, the encryption, the
// bucket's name or its region.
func isMisconfigured(err error) bool {
	response := minio.ToErrorResponse(err)
	return response.StatusCode == http.StatusForbidden || response.StatusCode == http.StatusUnauthorized ||
		isCertificateError(err) || isEncryptionError(err) ||
		slices.Contains(misconfigurationCodes, response.Code)
}

// misconfigurationCodes are the S3 error codes for such causes whose status is neither 401 nor 403.
var misconfigurationCodes = []string{
	minio.NoSuchBucket, minio.InvalidBucketName, "PermanentRedirect", "AuthorizationHeaderMalformed",
	"IllegalLocationConstraintException", "InvalidToken", "ExpiredToken", "TokenRefreshRequired",
}

type restartTimeoutKey struct{}

// runWithStallTimeout cancels attempt once timeout has passed since its start or its last read of a progressReader.
func runWithStallTimeout(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress within timeout=%s", timeout)) })
	defer timer.Stop()
	err := attempt(context.WithValue(ctx, restartTimeoutKey{}, func() { timer.Reset(timeout) }))
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// progressReader is a response body under runWithStallTimeout.
type progressReader struct {
	body           io.Reader
	restartTimeout func()
}

func newProgressReader(ctx context.Context, body io.Reader) progressReader {
	return progressReader{body, ctx.Value(restartTimeoutKey{}).(func())}
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.restartTimeout()
	return r.body.Read(buffer)
}

// outageDetector tracks for how long all requests to an endpoint have failed.
type outageDetector struct {
	mutex        sync.Mutex
	lastSuccess  time.Time
	lastFailure  time.Time
	failingSince time.Time // Zero after a success.
}

func (d *outageDetector) observe(attemptStart, attemptEnd time.Time, hasSucceeded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if hasSucceeded {
		d.lastSuccess, d.failingSince = attemptEnd, time.Time{}
		return
	}
	d.lastFailure = attemptEnd
	if attemptStart.After(d.lastSuccess) && attemptStart.Sub(d.failingSince) > outageExpiry {
		d.failingSince = attemptStart
	}
}

func (d *outageDetector) isActive(now time.Time) bool { return d.getDuration(now) > OutageDelay }

// getDuration measures the outage up to its last failure, because a time without requests is no evidence of one.
func (d *outageDetector) getDuration(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.failingSince) > outageExpiry {
		return 0
	}
	return d.lastFailure.Sub(d.failingSince)
}

// latencyEstimator tracks the median time to first byte by stepping 1/16 toward each sample.
// Concurrent updates may overwrite each other, which only slows convergence.
type latencyEstimator struct {
	medianNanos atomic.Int64
}

func (e *latencyEstimator) getMedian() time.Duration {
	if median := e.medianNanos.Load(); median > 0 {
		return time.Duration(median)
	}
	return initialLatency
}

func (e *latencyEstimator) observe(latency time.Duration) {
	median := e.getMedian()
	step := median / 16
	if latency < median {
		step = -step
	}
	e.medianNanos.Store(int64(max(median+step, 5*time.Millisecond)))
}

// getHedgeDelay returns the wait for the first byte after which a read is hedged.
func (e *latencyEstimator) getHedgeDelay() time.Duration { return 2 * e.getMedian() }
