package shard

import (
	"cmp"
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc"
)

const commandMethod = "shard.command"

// Command is a log entry that changes the Table without a batch. Repeating one has no further effect.
type Command struct {
	Spills    []Spill    `cbor:"1,keyasint,omitempty"`
	Transfers []Transfer `cbor:"2,keyasint,omitempty"`
	// TransferredIndex removes the origins of the batches up to that index from the shared streams.
	TransferredIndex uint64 `cbor:"3,keyasint,omitempty"`
	// RetiredSource closes every stream of that source of Tenant.
	RetiredSource string `cbor:"4,keyasint,omitempty"`
	Tenant        string `cbor:"5,keyasint,omitempty"`
	// RetiredDelivery is the time of the retirement. It leaves the origins that RetiredSource has relayed to the reader,
	// which knows whether another sender carries them too. It is zero before cluster version 4.
	RetiredDelivery progress.Tick `cbor:"6,keyasint,omitempty"`
	// EndTime becomes the Stream.EndTime of RetiredSource. With IsLifecycleFact, the command changes nothing else. Both
	// need model.Version060.
	EndTime         int64            `cbor:"7,keyasint,omitempty"`
	IsLifecycleFact bool             `cbor:"8,keyasint,omitempty"`
	RestoredStreams *RestoredStreams `cbor:"20,keyasint,omitempty"` // Nil before cluster version 5.
	SpreadLeases    SpreadLeases     `cbor:"21,keyasint,omitempty"`
	// The remaining fields are the steps of splitShard.
	Fence    *Fence    `cbor:"22,keyasint,omitempty"`
	Handover *Handover `cbor:"23,keyasint,omitempty"`
	// HandedOverIndex removes the streams outside the fence, if that has this index.
	HandedOverIndex uint64 `cbor:"24,keyasint,omitempty"`
}

// ReplacesStreams reports whether c can add or remove streams of any tenant.
func (c *Command) ReplacesStreams() bool {
	return len(c.Spills) > 0 || c.RestoredStreams != nil || c.Handover != nil || c.HandedOverIndex != 0
}

// changesFencedStreams reports whether c is meant for streams that table is handing over, or has handed over.
func (c *Command) changesFencedStreams(table *Table) bool {
	return len(c.Spills) > 0 && table.IsHandingOver ||
		c.RetiredSource != "" && !table.Fence.containsSource(c.Tenant, c.RetiredSource)
}

// updateStreams applies the part of a command that concerns streams, and returns those that it spilled.
func (t *Table) updateStreams(header *Header) (spilledStreams []*Stream) {
	command := header.Command
	t.SpreadLeases = mergeSpreadLeases(t.SpreadLeases, command.SpreadLeases)
	if command.RestoredStreams != nil {
		t.addRestoredStreams(header)
	}
	switch {
	case command.Fence != nil:
		t.setFence(*command.Fence, header.Index)
	case command.Handover != nil:
		t.addHandedOverStreams(header)
	case t.IsHandingOver && command.HandedOverIndex == t.FenceIndex:
		t.removeFencedStreams(header.Index)
	}
	if command.RetiredSource != "" {
		for key, stream := range t.Streams {
			if key.Source == command.RetiredSource && key.Tenant == command.Tenant {
				t.retireStream(stream, header)
			}
		}
	}
	if len(command.Spills) == 0 {
		return nil
	}
	t.SpillIndex = header.Index
	return t.spillStreams(command.Spills)
}

// retireStream applies the command of header to a stream of its RetiredSource.
func (t *Table) retireStream(stream *Stream, header *Header) {
	command := header.Command
	if command.IsLifecycleFact && !stream.CanEndAt(command.EndTime) {
		return
	}
	stream = t.copyStream(stream, header)
	stream.LastIndex = header.Index
	if stream.IsDeclared && !stream.IsClosed {
		stream.EndTime = cmp.Or(stream.EndTime, command.EndTime)
	}
	if !command.IsLifecycleFact {
		stream.IsClosed, stream.ClosedDelivery = true, max(stream.ClosedDelivery, command.RetiredDelivery)
		stream.closeOrigins(command.RetiredDelivery == 0)
	}
}

// updateOrigins applies the rest of a command.
func (t *Table) updateOrigins(header *Header) {
	command := header.Command
	for _, transfer := range command.Transfers {
		key := model.StreamKey{Tenant: transfer.Tenant, Signal: transfer.Signal}
		t.Transferred[key] = t.Transferred[key].prepend(header.Index, transfer.Origins)
	}
	if command.TransferredIndex > t.transferredIndex {
		t.transferredIndex = command.TransferredIndex
		t.replaceOrigins(func(_ string, stream *Stream, origins *RunList) *RunList {
			if stream == nil || !stream.IsShared {
				return origins
			}
			return origins.trimThrough(t.transferredIndex)
		})
	}
	if len(command.Spills) > 0 {
		t.spillOrigins(command.Spills)
	}
}

type commandRequest struct {
	Shard   model.ShardID `cbor:"1,keyasint"`
	Command Command       `cbor:"2,keyasint"`
}

// Commit appends command to the log of shard, from any node.
func (m *Manager) Commit(ctx context.Context, shard model.ShardID, command Command) (model.LogPosition, error) {
	position, request := model.LogPosition{Shard: shard}, commandRequest{shard, command}
	err := m.CallLeader(ctx, shard, func(leader model.Peer) (err error) {
		position.Index, err = rpc.Invoke[commandRequest, uint64](
			ctx, m.options.Transport, leader, rpc.Bulk, commandMethod, request)
		if model.HasCode(err, model.CodeRateLimited) { // See checkTransfers.
			return err
		}
		return AllowRetry(err)
	})
	return position, err
}

func (m *Manager) handleCommand(ctx context.Context, request commandRequest) (uint64, error) {
	r, err := m.getReplica(request.Shard, model.CodeNotLeader)
	if err != nil {
		return 0, err
	}
	// A restore must finish, and the next spill enforces the limit.
	if err := r.checkTransfers(request.Command.Transfers); err != nil && request.Command.RestoredStreams == nil {
		return 0, err
	}
	return r.commitCommand(ctx, &request.Command)
}

func (r *replica) proposeCommand(command *Command) (proposal, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.proposeCommandLocked(command)
}

func (r *replica) proposeCommandLocked(command *Command) (proposal, error) {
	if r.leader == nil {
		return nil, r.newNotLeaderError()
	}
	logEntry := entry{term: r.leader.term, header: &Header{Command: command}}
	return r.log.propose(logEntry.appendTrailer(logEntry.appendBody(nil)), nil, 0)
}

// commitCommand returns the log index of command.
func (r *replica) commitCommand(ctx context.Context, command *Command) (uint64, error) {
	pendingProposal, err := r.proposeCommand(command)
	if err != nil {
		return 0, err
	}
	return waitForCommand(ctx, pendingProposal)
}

func waitForCommand(ctx context.Context, pendingProposal proposal) (uint64, error) {
	result, err := pendingProposal.Wait(ctx)
	if err != nil {
		return 0, err
	}
	if refusal, isRefused := result.(error); isRefused {
		return 0, refusal
	}
	return result.(uint64), nil
}
