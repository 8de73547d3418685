package investigate

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// sender is a service of the tenant, in scope or not.
type sender struct {
	Service      string              `cbor:"1,keyasint"`
	RecordCounts detect.RecordCounts `cbor:"2,keyasint"`
}

func (s sender) isTraced() bool { return s.RecordCounts[model.Traces] > 0 }

// senderList is the services of a tenant.
type senderList struct {
	Senders []sender `cbor:"1,keyasint"` // Sorted.
	// OtherNames has, each between two zero bytes, the traced services of a large tenant that divideSenders never
	// selects. A coordinator would spend milliseconds on decoding thousands of those.
	OtherNames []byte `cbor:"2,keyasint,omitempty"`
}

func (l *senderList) isService(name string) bool {
	_, isFound := slices.BinarySearchFunc(l.Senders, name, func(other sender, name string) int { return cmp.Compare(other.Service, name) })
	return isFound || name != "" && bytes.Contains(l.OtherNames, []byte("\x00"+name+"\x00"))
}

var (
	senderStep = remoteStep[sender]{"investigate.senders.1", reader.countRecordsBySender}
	senderRead = ownedRead[summary.Grid, senderList]{"investigate.tenant_senders.2", reader.collectSenders}
)

// listSenders returns the services that have records within about 5 minutes of timeNanos.
func (r reader) listSenders(ctx context.Context, timeNanos int64) (list senderList, _ error) {
	grid := summary.NewGrid(model.TimeRange{Start: timeNanos - 2*minute, End: timeNanos + 3*minute}, 5*minute)
	key := readKey{request: r.hashWithEpoch(senderRead.method, grid)}
	encodedList, err := r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		return senderRead.runOnOwner(ctx, r, r.snapshot.Tenant, grid)
	})
	if err == nil {
		err = wire.Unmarshal(encodedList, &list)
	}
	return list, err
}

func (r reader) collectSenders(ctx context.Context, grid summary.Grid) (cbor.RawMessage, error) {
	return r.getEncodedResult(ctx, readKey{request: r.hashWithEpoch("senders", grid)}, func(ctx context.Context) (any, error) {
		senders, err := senderStep.runOnOwners(ctx, r, servicesTask{Layout: cellLayout{Grids: summary.Grids{grid}}})
		slices.SortFunc(senders, func(left, right sender) int { return cmp.Compare(left.Service, right.Service) })
		var list senderList
		searchable, _ := divideSenders(senders, model.Metrics)
		for _, s := range senders {
			if _, isSearchable := slices.BinarySearch(searchable, s.Service); isSearchable || !s.isTraced() || len(senders) <= 2*smallScopeSize {
				list.Senders = append(list.Senders, s)
			} else {
				list.OtherNames = append(append(append(list.OtherNames, 0), s.Service...), 0)
			}
		}
		return list, err
	})
}

func (r reader) countRecordsBySender(ctx context.Context, task servicesTask) ([]sender, error) {
	return mapRollups(ctx, r, task, summary.Activity, func(rollups *summary.Summary) sender {
		s := sender{Service: rollups.Service}
		for _, cell := range rollups.Activity {
			for _, signal := range model.Signals {
				s.RecordCounts[signal] += cell.CountRecords(signal)
			}
		}
		return s
	})
}

// divideSenders returns the services of senders whose records of signal can be searched within a fixed number of rows,
// those without traces first, and the others without traces.
func divideSenders(senders []sender, signal model.Signal) (small, large []string) {
	const maxServiceCount, maxRowCount = 256, 500_000
	var rowCount int64
	senders = slices.SortedStableFunc(slices.Values(senders), func(left, right sender) int {
		return cmp.Or(cmp.Compare(min(left.RecordCounts[model.Traces], 1), min(right.RecordCounts[model.Traces], 1)),
			cmp.Compare(left.RecordCounts[signal], right.RecordCounts[signal]))
	})
	for _, s := range senders {
		switch count := s.RecordCounts[signal]; {
		case count == 0:
		case rowCount+count <= maxRowCount && len(small) < maxServiceCount:
			small, rowCount = append(small, s.Service), rowCount+count
		case !s.isTraced() && len(large) < maxServiceCount:
			large = append(large, s.Service)
		}
	}
	slices.Sort(small)
	slices.Sort(large)
	return small, large
}
