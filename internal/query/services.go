package query

import (
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// A part's index has the first and last time of each service. A service is undecided if both lie outside the range of
// a listing, and only its summary can then tell whether it has a row inside.

const servicesMethod = "query.services.v1"

// servicesRequest is a listing. One node computes it for all, because every investigation starts with one.
type servicesRequest struct {
	Tenant  string
	Epoch   model.EpochNumber
	Times   model.TimeRange // Whole minutes.
	Signals [model.SignalCount]bool
}

// ListServices returns the sorted names of the services that have a row in a minute that overlaps times.
// Without signals, it considers all.
func (e *Engine) ListServices(ctx context.Context, snapshot catalog.Snapshot, times model.TimeRange, signals ...model.Signal) ([]string, error) {
	c := e.newCoordinator(ctx, snapshot, nil)
	defer c.memory.Close()
	request := servicesRequest{Tenant: c.tenant, Epoch: c.epoch.Number, Times: alignToMinutes(times)}
	for _, signal := range model.Signals {
		request.Signals[signal] = len(signals) == 0 || slices.Contains(signals, signal)
	}
	encodedRequest := wire.Marshal(request)
	key := resultKey{kind: taskListServices, tenant: c.tenant, computation: xxh3.Hash128(encodedRequest)}
	payload, err := e.results.GetOrCompute(ctx, key, func(ctx context.Context) (payload []byte, sizeBytes int64, err error) {
		transport, home := e.options.Transport, e.FindHomeNodes(c.tenant, []string{model.Time(request.Times.Start).String()})[0]
		isRemote := transport != nil && home.ID != 0 && home.ID != transport.Self().ID
		if isRemote {
			payload, err = transport.Call(ctx, home, rpc.Bulk, servicesMethod, encodedRequest)
		}
		if !isRemote || (err != nil && ctx.Err() == nil) {
			payload, err = c.getServices(ctx, request)
		}
		return payload, int64(cap(payload)), err
	})
	reader := wire.NewReader(payload)
	return readServices(&reader), err
}

func (e *Engine) handleServicesRequest(ctx context.Context, _ model.Peer, encoded []byte) (payload []byte, err error) {
	defer admission.RecoverPanic(&err)
	var request servicesRequest
	if err := wire.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	if e.options.Catalog.State().GetEpoch(request.Epoch) == nil {
		if err := e.options.Catalog.Sync(ctx); err != nil {
			return nil, err
		}
	}
	epoch := e.options.Catalog.State().GetEpoch(request.Epoch)
	if epoch == nil {
		return nil, model.Errorf(model.CodeGone, "epoch=%d is not readable", request.Epoch)
	}
	c := e.newCoordinator(ctx, catalog.Snapshot{Tenant: request.Tenant, Epoch: epoch}, nil)
	defer c.memory.Close()
	return c.getServices(ctx, request)
}

// getServices returns the encoded listing, which it computes on this node.
func (c *coordinator) getServices(ctx context.Context, request servicesRequest) ([]byte, error) {
	selector := catalog.Selector{Tenant: c.tenant, Times: request.Times}
	for _, signal := range model.Signals {
		if request.Signals[signal] {
			selector.Signals = append(selector.Signals, signal)
		}
	}
	units, release, err := c.planHeldUnits(ctx, selector)
	defer release()
	if err != nil {
		return nil, err
	}
	work := task{Kind: taskListServices, Units: units, Ranges: []model.TimeRange{request.Times}, Signals: request.Signals}
	key := resultKey{
		kind: taskListServices, tenant: c.tenant, computation: xxh3.Hash128(wire.Marshal(request.Signals)), times: request.Times,
		units: hashUnits(units, work.Ranges)[0], isWorker: true,
	}
	return c.engine.results.GetOrCompute(ctx, key, func(ctx context.Context) ([]byte, int64, error) {
		services, err := c.decideServices(ctx, work)
		payload := appendServices(nil, services)
		return payload, int64(cap(payload)), err
	})
}

// decideServices asks the indexes first, and then the summaries of one signal at a time, from the smallest, about the
// services that are still undecided.
func (c *coordinator) decideServices(ctx context.Context, work task) ([]string, error) {
	isPresent := map[string]bool{} // False if undecided.
	collect := func(work task) error {
		responses, err := c.dispatch(ctx, work)
		for _, received := range responses {
			reader := wire.NewReader(received.payload)
			for _, isDecided := range []bool{true, false} {
				for _, service := range readServices(&reader) {
					isPresent[service] = isPresent[service] || isDecided
				}
			}
			if err == nil {
				err = reader.Err()
			}
		}
		return err
	}
	err := collect(work)
	names := slices.Sorted(maps.Keys(isPresent))
	for _, signal := range []model.Signal{model.Traces, model.Logs, model.Metrics} {
		selector := catalog.Selector{Tenant: c.tenant, Signals: []model.Signal{signal}, Times: work.Ranges[0]}
		question := task{Kind: taskListServices, Ranges: work.Ranges}
		for _, service := range names {
			if !isPresent[service] {
				selector.Services, question.Services = append(selector.Services, service), append(question.Services, serviceTimes{Service: service, Times: selector.Times})
			}
		}
		if question.Signals[signal] = true; err != nil || !work.Signals[signal] || len(question.Services) == 0 {
			continue
		}
		if question.Units, err = c.planUnits(ctx, selector); err == nil {
			err = collect(question)
		}
	}
	return slices.DeleteFunc(names, func(service string) bool { return !isPresent[service] }), err
}

func appendServices(payload []byte, services []string) []byte {
	payload = binary.AppendUvarint(payload, uint64(len(services)))
	for _, service := range services {
		payload = wire.AppendBytes(payload, service)
	}
	return payload
}

func readServices(reader *wire.Reader) (services []string) {
	for range reader.ReadCount() {
		services = append(services, reader.ReadString())
	}
	return services
}

// listServices answers taskListServices with the present and the undecided services. With Services, it decides on those.
func (w *worker) listServices(ctx context.Context) ([]byte, error) {
	var mutex sync.Mutex
	isPresent := map[string]bool{}
	addService := func(service string, isDecided bool) {
		mutex.Lock()
		defer mutex.Unlock()
		isPresent[service] = isPresent[service] || isDecided
	}
	err := admission.ForEach(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) error {
		u := &w.Units[unitIndex]
		if len(w.Services) == 0 || !u.isWholePart() {
			return w.listUnitServices(ctx, u, addService)
		}
		return w.readPartSummaries(ctx, u, w.Services, func(index int, encoded part.EncodedSummary) error {
			return admission.Run(ctx, func(context.Context) error {
				decoded, err := encoded.Decode()
				if err == nil && w.hasSelectedRows(decoded) {
					addService(w.Services[index].Service, true)
				}
				return err
			})
		})
	})
	var present, undecided []string
	for service, isDecided := range isPresent {
		if isDecided {
			present = append(present, service)
		} else {
			undecided = append(undecided, service)
		}
	}
	return appendServices(appendServices(nil, present), undecided), err
}

// listUnitServices calls add for each service of u that has, or can have, a row in the task's range.
func (w *worker) listUnitServices(ctx context.Context, u *unit, add func(service string, isDecided bool)) error {
	// The summaries also cover a log range that has been flushed since the plan.
	if u.Part == 0 && w.listMemtableServices(ctx, u.Log, add) == nil {
		return nil
	}
	if u.LastEpoch != 0 {
		return w.listMaskedServices(ctx, u, add)
	}
	if !u.isWholePart() {
		return w.visitLogSummaries(ctx, u, math.MinInt64, func(summaries []summary.ServiceSummary) {
			for _, candidate := range summaries {
				if w.hasSelectedRows(candidate.Summary) {
					add(candidate.Service, true)
				}
			}
		})
	}
	opened, err := w.openUnit(ctx, u)
	if err != nil {
		return err
	}
	times, blocks := w.Ranges[0], opened.reader.ListBlocks()
	for index := range blocks {
		for _, rows := range blocks[index].Services {
			if blocks[index].Tenant == w.Tenant && w.Signals[blocks[index].Signal] && rows.Times.Overlaps(times) {
				add(rows.Service, times.Contains(rows.Times.Start) || times.Contains(rows.Times.End-1))
			}
		}
	}
	return nil
}

// listMaskedServices calls add for each service with a row of the part u in the task's range that the mask selects.
func (w *worker) listMaskedServices(ctx context.Context, u *unit, add func(service string, isDecided bool)) error {
	var chunks []chunk
	for _, signal := range model.Signals {
		if w.Signals[signal] {
			listed, err := w.listChunks(ctx, u, &program{shape: shape{Signal: signal}}, w.Ranges)
			if err != nil {
				return err
			}
			chunks = append(chunks, listed...)
		}
	}
	return w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		_, rows, err := w.selectRows(ctx, evaluator, c, &program{}, w.Ranges)
		for _, service := range c.getInfo().Services {
			first, _ := slices.BinarySearch(rows, uint32(service.FirstRow))
			if first < len(rows) && int(rows[first]) < service.EndRow {
				add(service.Service, true)
			}
		}
		return err
	})
}

// listMemtableServices calls add for each service that has a row of logRange in the task's range.
func (w *worker) listMemtableServices(ctx context.Context, logRange model.LogRange, add func(service string, isDecided bool)) error {
	return admission.ForEach(ctx, model.SignalCount, model.SignalCount, func(ctx context.Context, signalIndex int) error {
		signal := model.Signals[signalIndex]
		if !w.Signals[signal] {
			return nil
		}
		memtables, err := w.engine.options.Logs.ReadLog(ctx, logRange, w.Tenant, signal)
		if err != nil {
			return err
		}
		for _, rows := range memtables {
			origins, times := rows.Block.FindColumn(block.ColumnOrigin, block.Bytes), rows.Block.GetTimes()
			isListed := make([]bool, origins.Dictionary.Len())
			for _, run := range rows.Services.ListRuns(rows.Block, nil) {
				first, end := max(int(run.FirstRow), rows.FirstRow), min(int(run.EndRow), rows.EndRow)
				if first < end && !isListed[origins.Codes[first]] && run.Times.Overlaps(w.Ranges[0]) && slices.ContainsFunc(times[first:end], w.Ranges[0].Contains) {
					isListed[origins.Codes[first]] = true
					add(string(block.GetOriginService(origins.GetBytes(first))), true)
				}
			}
		}
		return nil
	})
}

// hasSelectedRows reports whether stored summarizes a row in the range and signals of a taskListServices.
func (w *worker) hasSelectedRows(stored *summary.Summary) bool {
	sliced := stored.Slice(w.Ranges[0])
	hasPoints := func(row summary.Row[summary.InstanceCounts]) bool { return row.Counts.PointCount > 0 }
	return (w.Signals[model.Traces] && len(sliced.Operations) > 0) || (w.Signals[model.Logs] && len(sliced.Templates) > 0) ||
		(w.Signals[model.Metrics] && slices.ContainsFunc(sliced.Instances, hasPoints))
}
