package queryapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// coverageTimeout bounds the time by which the coverage delays the result of a query.
const coverageTimeout = 500 * time.Millisecond

// CoverageReader is coverage.Service.GetReadCoverage.
type CoverageReader func(
	ctx context.Context, snapshot catalog.Snapshot, signal model.Signal, services []string, window model.TimeRange,
) (coverage.ReadCoverage, error)

// SetHeaders reports the coverage of what requests read, or the worst if they differ.
// It needs every shard, which the query does not, so it can be
// unknown, and therefore is no part of the repeatable body.
func (r CoverageReader) SetHeaders(
	ctx context.Context, header http.Header, snapshot catalog.Snapshot, requests ...*query.Request,
) {
	worst := coverage.ReadCoverage{CoveredThrough: math.MaxInt64}
	hasExpired := false
	for _, request := range requests {
		result, err := r.readCoverage(ctx, snapshot, request)
		if err != nil {
			header.Set(client.HeaderCoverage, "unknown")
			return
		}
		worst.Add(result)
		hasExpired = hasExpired || snapshot.HasExpired(request.Signal, int64(request.Start))
	}
	if hasExpired && worst.Status != coverage.StatusLost {
		header.Set(client.HeaderCoverage, "expired")
	} else {
		header.Set(client.HeaderCoverage, worst.String())
	}
	header.Set(client.HeaderCoveredThrough, model.Time(worst.CoveredThrough).UTC().Format(time.RFC3339Nano))
}

func (r CoverageReader) readCoverage(
	ctx context.Context, snapshot catalog.Snapshot, request *query.Request,
) (result coverage.ReadCoverage, err error) {
	defer admission.RecoverPanic(&err)
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	services, err := request.ListServices()
	if err != nil {
		return result, err
	}
	return r(ctx, snapshot, request.Signal, services, model.TimeRange{
		Start: int64(request.Start), End: cmp.Or(int64(request.End), math.MaxInt64),
	})
}
