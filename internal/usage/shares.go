package usage

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

// share is the fraction of a part that holds one signal of a service.
type share struct {
	service  string
	signal   model.Signal
	fraction float64
}

type shareKey struct {
	tenant   string
	id       model.PartID
	checksum uint64 // A recovery can give an ID to another part.
}

// getOnlyService returns the service of a part whose entry proves that it has no other.
func getOnlyService(entry *catalog.Part) (service string, isOnly bool) {
	const maxExactNameBytes = 255 // The bounds of a longer name are truncated.
	segment := &entry.Segments[0]
	return segment.FirstService,
		len(entry.Segments) == 1 && segment.FirstService == segment.LastService && len(segment.FirstService) <= maxExactNameBytes
}

func (m *Meter) loadShares(ctx context.Context, tenant string, entry *catalog.Part) ([]share, error) {
	return m.shares.GetOrCompute(ctx, shareKey{tenant, entry.ID, entry.Checksum}, func(ctx context.Context) ([]share, int64, error) {
		reader, err := m.options.OpenPart(ctx, entry)
		if err != nil {
			return nil, 0, err
		}
		shares, err := computeShares(ctx, tenant, reader)
		sizeBytes := entryBytes
		for _, computed := range shares {
			sizeBytes += entryBytes + len(computed.service)
		}
		return shares, int64(sizeBytes), err
	})
}

// computeShares divides a part, with its filters and indexes, by the sizes of the services in its blocks.
func computeShares(ctx context.Context, tenant string, reader *part.Reader) (shares []share, _ error) {
	var totalBytes int64
	for _, info := range reader.ListBlocks() {
		totalBytes += info.SizeBytes
	}
	err := reader.VisitServiceBytes(ctx, func(info *part.BlockInfo, service string, sizeBytes float64) {
		if info.Tenant != tenant {
			return
		}
		if last := len(shares) - 1; last < 0 || shares[last].service != service || shares[last].signal != info.Signal {
			shares = append(shares, share{service: service, signal: info.Signal})
		}
		shares[len(shares)-1].fraction += sizeBytes / float64(totalBytes)
	})
	if err != nil {
		return nil, err
	}
	return shares, nil
}
