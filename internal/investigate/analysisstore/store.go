// Package analysisstore publishes the opaque record of each tenant's analyzer, and keeps it decoded on every node.
// docs/formats/analysis-files.md describes the files and calls.
//
// Invariants:
//   - A record is fsynced on getRequiredCopyCount nodes before its publication, and on every node soon after.
//   - A snapshot alone decides which record it has. A record that cannot be read is an error.
//   - A file is deleted only once the catalog neither lists nor can accept its record.
package analysisstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	methodStore    = "analysis.store"
	methodFetch    = "analysis.fetch"
	methodPrefetch = "analysis.prefetch"

	fetchHedgeDelay = 40 * time.Millisecond
	transferTimeout = 5 * time.Second
)

// Catalog is the part of control.Client that a Store uses.
type Catalog interface {
	State() *catalog.State
	WaitForIndex(ctx context.Context, index uint64) error
	PublishAnalysis(ctx context.Context, command catalog.PublishAnalysisCommand) error
}

// Options configures a Store.
type Options[Record any] struct {
	Directory string
	Catalog   Catalog
	Transport *rpc.Transport
	// Version identifies the encoding and the rules of this build's records. Those of another version are not used.
	Version uint32
	// Decode returns an immutable Record, and the memory that it retains. It may retain data.
	Decode     func(data []byte) (_ Record, sizeBytes int64, _ error)
	CacheBytes int64
	Logger     *slog.Logger // Optional.
}

// Store is safe for concurrent use.
type Store[Record any] struct {
	options Options[Record]
	state   *catalog.State
	files   *fileSet
	records *cache.Cache[catalog.AnalysisID, cachedRecord[Record]]

	standbyDelay time.Duration
}

type cachedRecord[Record any] struct {
	record Record
	file   []byte
}

// New registers the RPC handlers. The Store copies and deletes no files until Run.
func New[Record any](options Options[Record]) *Store[Record] {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	state := options.Catalog.State()
	store := &Store[Record]{
		options: options, state: state, files: &fileSet{directory: options.Directory, state: state},
		records: cache.New[catalog.AnalysisID, cachedRecord[Record]](options.CacheBytes), standbyDelay: defaultStandbyDelay,
	}
	rpc.Register(options.Transport, methodStore, store.handleStore)
	rpc.Register(options.Transport, methodPrefetch, store.handlePrefetch)
	rpc.Register(options.Transport, methodFetch, func(_ context.Context, id catalog.AnalysisID) ([]byte, error) {
		return store.readLocalFile(id)
	})
	return store
}

// Load returns the record of snapshot.Analysis. isUsable is false if that is nil or of another version.
func (s *Store[Record]) Load(ctx context.Context, snapshot catalog.Snapshot) (_ Record, isUsable bool, _ error) {
	return s.loadAnalysis(ctx, snapshot.Analysis)
}

// LoadPrevious is Load without a limit on the record's age. Any other source of state for the analysis of snapshot must
// be of an epoch that IsPublishable, because that is what keeps the values of an erasure out of later records.
func (s *Store[Record]) LoadPrevious(ctx context.Context, snapshot catalog.Snapshot) (_ Record, exists bool, _ error) {
	return s.loadAnalysis(ctx, s.state.FindAnalysis(snapshot.Tenant, snapshot.Epoch.Number))
}

// IsPublishable reports whether a record may still derive from an analysis of epoch, which must be sealed.
func (s *Store[Record]) IsPublishable(epoch model.EpochNumber) bool {
	return s.files.checkNotObsolete(catalog.AnalysisID{Epoch: epoch}) == nil
}

// ClearCaches removes the decoded records.
func (s *Store[Record]) ClearCaches() { s.records.Clear() }

func (s *Store[Record]) loadAnalysis(ctx context.Context, analysis *catalog.Analysis) (record Record, _ bool, err error) {
	if analysis == nil || analysis.Version != s.options.Version {
		return record, false, nil
	}
	record, err = s.loadRecord(ctx, analysis.AnalysisID, nil)
	return record, err == nil, err
}

// loadRecord asks the nodes in holders first if this one lacks the record.
func (s *Store[Record]) loadRecord(ctx context.Context, id catalog.AnalysisID, holders []model.NodeID) (Record, error) {
	cached, err := s.records.GetOrCompute(ctx, id, func(ctx context.Context) (cachedRecord[Record], int64, error) {
		file, err := s.readFile(ctx, id, holders)
		if err != nil {
			return cachedRecord[Record]{}, 0, err
		}
		return s.decodeFile(file)
	})
	return cached.record, err
}

func (s *Store[Record]) decodeFile(file []byte) (cached cachedRecord[Record], sizeBytes int64, _ error) {
	data, err := wire.Decompress(file)
	if err == nil {
		cached.record, sizeBytes, err = s.options.Decode(data)
	}
	if err != nil {
		return cached, 0, fmt.Errorf("decode the analysis record: %w", err)
	}
	cached.file = file
	return cached, sizeBytes + int64(cap(file)), nil
}

func (s *Store[Record]) readLocalFile(id catalog.AnalysisID) ([]byte, error) {
	if cached, isCached := s.records.Get(id); isCached {
		return cached.file, nil
	}
	return s.files.readFile(id)
}

// readFile returns the verified file of id from this node, or else from the first other one that supplies it.
func (s *Store[Record]) readFile(ctx context.Context, id catalog.AnalysisID, holders []model.NodeID) ([]byte, error) {
	file, err := s.readLocalFile(id)
	if err == nil {
		return file, nil
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if sources := s.listSources(holders); len(sources) > 0 {
		options := admission.HedgeOptions{AttemptCount: len(sources), Delay: fetchHedgeDelay}
		file, err = admission.Hedge(ctx, options, func(ctx context.Context, attempt admission.Attempt) ([]byte, error) {
			file, err := rpc.Invoke[catalog.AnalysisID, []byte](
				ctx, s.options.Transport, sources[attempt.Index].Peer, rpc.Bulk, methodFetch, id)
			return file, cmp.Or(err, verifyFile(id, file))
		})
	}
	if err != nil {
		return nil, model.Errorf(model.CodeUnavailable, "no node has supplied the analysis of epoch=%d: %v", id.Epoch, err)
	}
	return file, nil
}

// listSources returns the other nodes of listNodes, starting with holders.
func (s *Store[Record]) listSources(holders []model.NodeID) []*catalog.Node {
	var preferred, others []*catalog.Node
	for _, node := range s.listNodes() {
		switch {
		case node.ID == s.options.Transport.Self().ID:
		case slices.Contains(holders, node.ID):
			preferred = append(preferred, node)
		default:
			others = append(others, node)
		}
	}
	return append(preferred, others...)
}

// listNodes returns the nodes that are up, by ascending penalty and otherwise in random order.
func (s *Store[Record]) listNodes() []*catalog.Node {
	nodes := slices.DeleteFunc(slices.Clone(s.state.ListNodes()), func(node *catalog.Node) bool { return !node.Up })
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	avoided := s.options.Transport.GetAvoidanceList()
	slices.SortStableFunc(nodes, func(a, b *catalog.Node) int {
		return cmp.Compare(a.GetPenalty(avoided), b.GetPenalty(avoided))
	})
	return nodes
}
