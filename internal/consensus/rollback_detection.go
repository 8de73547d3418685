package consensus

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wal"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	methodVerify = "consensus.verify"
	// maxRememberedBoots limits the history. An older stamp cannot be checked and is accepted.
	maxRememberedBoots = 32
)

// boot is one run of a Host on its directory.
type boot struct {
	Number uint64
	ID     uint64 // Random, so that it differs between two runs that started from copies of one disk.
	Start  wal.Position
}

// stamp is a position of its log that a node has made durable. A position alone would not do: a node that was rolled
// back keeps writing and passes it again.
type stamp struct {
	BootNumber uint64
	BootID     uint64
	Position   wal.Position
}

// verifyRequest has the stamp that the caller remembers of the receiver. A node of 0.3.0 sets nothing else.
type verifyRequest struct {
	stamp
	CallerBoots  []boot        `cbor:",omitempty"`
	CallerUptime time.Duration `cbor:",omitempty"`
}

// verifyResponse has the current stamp of the receiver.
type verifyResponse struct {
	stamp
	// MustStop means that each disk lacks the stamp that the other node remembers, and the caller can have started later.
	MustStop bool `cbor:",omitempty"`
	// Uptime is that of the responder, with MustStop. It is zero before release 0.6.0.
	Uptime time.Duration `cbor:",omitempty"`
}

// hostRecord is the durable state of a witness.
type hostRecord struct {
	Boots  []boot
	Stamps map[model.NodeID]stamp
	// RejoinedTime is the last wall time at which all replicas had rejoined, in Unix nanoseconds. An old copy of the disk
	// has forgotten nothing earlier. It is zero before release 0.6.0.
	RejoinedTime    int64           `cbor:",omitempty"`
	UnverifiedTimes model.TimeRange `cbor:",omitzero"` // See Host.GetUnverifiedTimes.
}

// witness remembers the newest stamp of each peer, and checks the stamps that peers remember of this node.
type witness struct {
	boots           []boot // Immutable. The last is the current one.
	startTime       time.Time
	durablePosition atomic.Uint64 // Zero until the current boot is durable.
	verifications   singleflight.Group
	durableBootIDs  sync.Map // By model.NodeID, the last boot that persistPeerBoot has made durable.
	rejoinedTime    int64    // See hostRecord. Only the loop uses it.

	mutex           sync.Mutex
	stamps          map[model.NodeID]stamp
	firstBoots      map[model.NodeID]uint64 // The first boot number that this process has received from each peer.
	hasChanged      bool
	unverifiedTimes model.TimeRange
}

func newWitness(record hostRecord, start wal.Position) *witness {
	current := boot{Number: 1, ID: rand.Uint64(), Start: start}
	if len(record.Boots) > 0 {
		current.Number = record.Boots[len(record.Boots)-1].Number + 1
	}
	if record.Stamps == nil {
		record.Stamps = map[model.NodeID]stamp{}
	}
	return &witness{
		boots:        append(record.Boots[max(0, len(record.Boots)+1-maxRememberedBoots):], current),
		stamps:       record.Stamps,
		startTime:    time.Now(),
		firstBoots:   map[model.NodeID]uint64{},
		rejoinedTime: record.RejoinedTime, unverifiedTimes: record.UnverifiedTimes,
	}
}

func (w *witness) getStamp() stamp {
	current := w.boots[len(w.boots)-1]
	return stamp{BootNumber: current.Number, BootID: current.ID, Position: wal.Position(w.durablePosition.Load())}
}

// containsStamp reports whether the history of this disk includes a stamp that a peer remembers.
func (w *witness) containsStamp(savedStamp stamp) bool { return savedStamp.isIn(w.boots) }

// isIn reports whether the history of the disk with boots includes s.
func (s stamp) isIn(boots []boot) bool {
	if len(boots) == 0 || s.BootNumber < boots[0].Number {
		return true
	}
	index := s.BootNumber - boots[0].Number
	return index < uint64(len(boots)) && boots[index].ID == s.BootID &&
		(index+1 == uint64(len(boots)) || s.Position <= boots[index+1].Start)
}

func (w *witness) getPeerStamp(node model.NodeID) stamp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stamps[node]
}

// recordStamp reports false if the stamp is from a boot of the peer that is not verified. That includes the first
// one, which could come from a clone that does not run at the peer's address.
func (w *witness) recordStamp(node model.NodeID, receivedStamp stamp) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	savedStamp := w.stamps[node]
	if savedStamp.BootID != receivedStamp.BootID {
		return false
	}
	if receivedStamp.Position > savedStamp.Position {
		w.stamps[node], w.hasChanged = receivedStamp, true
	}
	w.firstBoots[node] = cmp.Or(w.firstBoots[node], receivedStamp.BootNumber)
	return true
}

func (w *witness) getFirstBoot(node model.NodeID) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.firstBoots[node]
}

func (w *witness) hasUnsavedChanges() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hasChanged
}

func (w *witness) encodeRecord() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hasChanged = false
	return encodeRecord(recordHost, hostRecord{w.boots, w.stamps, w.rejoinedTime, w.unverifiedTimes})
}

// startVerification asks a restarted peer to check its disk against the remembered stamp, and replaces that stamp if
// the check passes. Until then the messages of the peer are dropped.
func (h *Host) startVerification(peer model.Peer) <-chan singleflight.Result {
	w := h.witness
	return w.verifications.DoChan(peer.ID.String(), func() (any, error) {
		savedStamp := w.getPeerStamp(peer.ID)
		current, err := rpc.Invoke[verifyRequest, verifyResponse](h.ctx, h.options.Transport, peer, rpc.Control,
			methodVerify, verifyRequest{savedStamp, w.boots, time.Since(w.startTime)})
		if err == nil && current.MustStop {
			// A delay of the request makes this process look younger. The next verification then decides.
			if current.Uptime == 0 || time.Since(w.startTime) < current.Uptime {
				h.fail(fmt.Errorf("peer address=%s: %w", peer.Address, ErrCopiedCluster))
			}
			return nil, ErrCopiedCluster
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if err == nil && current.BootID != savedStamp.BootID {
			w.stamps[peer.ID], w.hasChanged = current.stamp, true
		}
		return nil, err
	})
}

// verifyPeer returns nil once the boot of receivedStamp is verified.
func (h *Host) verifyPeer(ctx context.Context, peer model.Peer, receivedStamp stamp) error {
	if h.witness.recordStamp(peer.ID, receivedStamp) {
		return nil
	}
	select {
	case <-h.startVerification(peer):
	case <-ctx.Done():
	}
	if !h.witness.recordStamp(peer.ID, receivedStamp) {
		return model.Errorf(model.CodeUnavailable, "boot_number=%d of node=%s is not verified",
			receivedStamp.BootNumber, peer.ID)
	}
	return nil
}

// persistPeerBoot returns once the log has a stamp of the verified boot of receivedStamp. Otherwise a crash could make
// this node forget that a copy of the peer's directory has run, and accept the original.
func (h *Host) persistPeerBoot(ctx context.Context, node model.NodeID, receivedStamp stamp) error {
	if bootID, _ := h.witness.durableBootIDs.Load(node); bootID == receivedStamp.BootID {
		return nil
	}
	if receivedStamp.Position == 0 || h.IsDiskStalled() {
		return model.Errorf(model.CodeUnavailable, "boot_number=%d of node=%s is not durable on both nodes",
			receivedStamp.BootNumber, node)
	}
	err := h.callDurably(ctx, h.saveHostRecord)
	if err == nil {
		h.witness.durableBootIDs.Store(node, receivedStamp.BootID)
	}
	return err
}

// handleVerify ignores the stamp of a retired witness. The groups have continued without that node and can depend on
// this disk, whatever it has forgotten.
func (h *Host) handleVerify(_ context.Context, caller model.Peer, payload []byte) ([]byte, error) {
	var request verifyRequest
	if err := wire.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	isRetired := h.options.IsNodeRetired != nil && h.options.IsNodeRetired(caller.ID)
	switch {
	case isRetired || h.witness.containsStamp(request.stamp):
	case h.witness.getPeerStamp(caller.ID).isIn(request.CallerBoots):
		h.fail(fmt.Errorf("%w: a peer has seen position=%d of boot_number=%d, which this disk does not have",
			ErrStaleDisk, request.Position, request.BootNumber))
	// Rollbacks within one history cannot make both disks lack what the other remembers.
	case request.CallerUptime < time.Since(h.witness.startTime):
		return wire.Marshal(verifyResponse{MustStop: true, Uptime: time.Since(h.witness.startTime)}), nil
	default:
		h.fail(fmt.Errorf("peer address=%s: %w", caller.Address, ErrCopiedCluster))
	}
	current := h.witness.getStamp()
	if current.Position == 0 && h.ctx.Err() == nil {
		return nil, model.Errorf(model.CodeUnavailable, "boot_number=%d is not durable yet", current.BootNumber)
	}
	if err := context.Cause(h.ctx); err != nil {
		return nil, err
	}
	return wire.Marshal(verifyResponse{stamp: current}), nil
}
