package tier

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// The RPC methods on single copies.
const (
	readMethod   = "tier.read"
	writeMethod  = "tier.write"
	linkMethod   = "tier.link"
	verifyMethod = "tier.verify"
	// readDamagedMethod is readMethod, also for a copy that has failed its verification.
	readDamagedMethod = "tier.read_damaged"
	// reserveMethod allocates a copy up to reserveFraction, so that its write is accepted.
	reserveMethod = "tier.allocate_reserve"
)

// chunkBytes limits one transfer, so that a large file does not delay the queries that share its connection.
const chunkBytes = 1 << 20

// copyIdentity is a copy and its expected contents.
type copyIdentity struct {
	Copy      model.CopyID
	SizeBytes int64
	Checksum  uint64
}

func identifyCopy(entry *catalog.Part, location catalog.Location) copyIdentity {
	return copyIdentity{Copy: location.Copy, SizeBytes: entry.SizeBytes, Checksum: entry.Checksum}
}

// countChunkWork returns the bytes that the write of a chunk transfers. The last one syncs and verifies the whole copy.
func (c copyIdentity) countChunkWork(offset int64, length int) int64 {
	if offset+int64(length) < c.SizeBytes {
		return int64(length)
	}
	return c.SizeBytes
}

// chunkHeader precedes the bytes of a write, and is the whole request of a read. It has a fixed binary layout, because
// CBOR would copy each chunk twice more.
type chunkHeader struct {
	Copy      model.CopyID
	SizeBytes int64 // Write: of the whole copy. Read: of the range.
	Checksum  uint64
	Offset    int64
}

const chunkHeaderBytes = 32

type chunkBuffer [chunkHeaderBytes + chunkBytes]byte

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

func (h chunkHeader) appendEncoded(buffer []byte) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, h) // It fails only for a type of variable size.
	return buffer
}

func decodeChunk(request []byte) (header chunkHeader, chunk []byte, err error) {
	if _, err := binary.Decode(request, binary.LittleEndian, &header); err != nil || header.Offset < 0 ||
		header.SizeBytes < 0 {
		return header, nil, model.Errorf(model.CodeInvalidArgument,
			"chunk header=%+v of a request with length=%d is invalid", header, len(request))
	}
	return header, request[chunkHeaderBytes:], nil
}

type linkRequest struct {
	Source model.CopyID
	Target copyIdentity
}

func (s *Store) registerHandlers() {
	for _, method := range []string{readMethod, readDamagedMethod} {
		s.transport.HandlePooled(method, func(_ context.Context, _ model.Peer, request []byte) ([]byte, error) {
			header, _, err := decodeChunk(request)
			if err != nil {
				return nil, err
			}
			if header.SizeBytes > chunkBytes {
				return nil, model.Errorf(model.CodeInvalidArgument, "read length=%d exceeds %d",
					header.SizeBytes, chunkBytes)
			}
			return s.readLocalCopy(method, header.Copy, header.Offset, rpc.AllocateResponse(int(header.SizeBytes)))
		})
	}
	s.transport.HandleBorrowed(writeMethod, func(_ context.Context, _ model.Peer, request []byte) ([]byte, error) {
		header, chunk, err := decodeChunk(request)
		if err != nil {
			return nil, err
		}
		return nil, s.disk.writeChunk(copyIdentity{header.Copy, header.SizeBytes, header.Checksum},
			header.Offset, chunk)
	})
	rpc.Register(s.transport, bucketAddressMethod, s.getBucketAddress)
	rpc.Register(s.transport, readFileMethod, s.readFileDirectly)
	rpc.Register(s.transport, findLostObjectsMethod, s.findLostObjects)
	rpc.Register(s.transport, findMarkersMethod, s.findMarkers)
	rpc.Register(s.transport, reserveMethod, func(_ context.Context, target copyIdentity) (struct{}, error) {
		return struct{}{}, s.disk.allocateUpTo(target.Copy, target.SizeBytes, reserveFraction)
	})
	rpc.Register(s.transport, linkMethod, func(_ context.Context, request linkRequest) (struct{}, error) {
		return struct{}{}, s.disk.link(request.Source, request.Target)
	})
	rpc.Register(s.transport, verifyMethod, func(_ context.Context, expected copyIdentity) (struct{}, error) {
		s.disk.dropCache(expected.Copy) // A failed checksum can also come from a cached page of an intact file.
		return struct{}{}, s.verifyLocalCopy(expected)
	})
}

// callNode resolves a member of the cluster for call, and adds its name to the error. It cancels call if the node
// becomes lost, because a node with a hung disk keeps its connections.
func callNode[Response any](
	ctx context.Context, s *Store, id model.NodeID, method string,
	call func(context.Context, model.Peer) (Response, error),
) (response Response, err error) {
	node := s.catalog.State().GetNode(id)
	if node == nil {
		return response, model.Errorf(model.CodeUnavailable, "node id=%s is not a member", id)
	}
	callContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !node.Lost {
		s.watchNode(callContext, id, cancel)
	}
	response, err = call(callContext, node.Peer)
	if err != nil {
		if ctx.Err() == nil {
			err = cmp.Or(context.Cause(callContext), err)
		}
		err = fmt.Errorf("%s on node=%s: %w", method, node.Name, err)
	}
	return response, err
}

// watchNode calls cancel if a node becomes lost before ctx ends.
func (s *Store) watchNode(ctx context.Context, id model.NodeID, cancel context.CancelCauseFunc) {
	time.AfterFunc(time.Second, func() {
		if ctx.Err() != nil {
			return
		}
		if node := s.catalog.State().GetNode(id); node == nil || node.Lost {
			cancel(model.Errorf(model.CodeUnavailable, "the node is lost"))
		} else {
			s.watchNode(ctx, id, cancel)
		}
	})
}

// invokeNode calls a CBOR method on a member of the cluster.
func invokeNode[Request, Response any](
	ctx context.Context, s *Store, id model.NodeID, method string, request Request,
) (Response, error) {
	return callNode(ctx, s, id, method, func(ctx context.Context, peer model.Peer) (Response, error) {
		return rpc.Invoke[Request, Response](ctx, s.transport, peer, rpc.Bulk, method, request)
	})
}

// transferChunk calls readMethod or writeMethod on another node, whose disk has to transfer workBytes.
func (s *Store) transferChunk(
	ctx context.Context, id model.NodeID, method string, request []byte, workBytes int64,
) ([]byte, error) {
	timeout := computeDiskTimeout(2*defaultDiskTimeout, workBytes) // The node reports a stall of its disk itself.
	return callNode(ctx, s, id, method, func(ctx context.Context, peer model.Peer) ([]byte, error) {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := s.transport.Call(callContext, peer, rpc.Bulk, method, request)
		if err != nil && callContext.Err() != nil && ctx.Err() == nil {
			err = model.Errorf(model.CodeUnavailable, "no response within timeout=%s", timeout)
		}
		return response, err
	})
}

func (s *Store) isLocal(location catalog.Location) bool { return location.Node == s.nodeID }

// readCopy reads a byte range of one copy, without verifying it.
func (s *Store) readCopy(ctx context.Context, location catalog.Location, offset, length int64) ([]byte, error) {
	switch {
	case location.Tier == model.Cold && s.objects == nil:
		return nil, errNoObjectStore
	case location.Tier == model.Cold:
		return s.objects.ReadRange(ctx, GetObjectKey(location.Copy), offset, length)
	default:
		return s.readDiskCopy(ctx, readMethod, location, offset, length)
	}
}

// readDiskCopy is readCopy for a hot or warm copy. method is readMethod or readDamagedMethod.
func (s *Store) readDiskCopy(
	ctx context.Context, method string, location catalog.Location, offset, length int64,
) ([]byte, error) {
	switch {
	case s.isLocal(location):
		return s.readLocalCopy(method, location.Copy, offset, make([]byte, length))
	case length <= chunkBytes:
		return s.transferChunk(ctx, location.Node, method,
			chunkHeader{Copy: location.Copy, SizeBytes: length, Offset: offset}.appendEncoded(nil), length)
	}
	data := make([]byte, 0, length)
	for done := int64(0); done < length; done += chunkBytes {
		chunk, err := s.readDiskCopy(ctx, method, location, offset+done, min(chunkBytes, length-done))
		if err != nil {
			return nil, err
		}
		data = append(data, chunk...)
	}
	return data, nil
}

// writeCopy returns once the copy is durable and has been read back with the given checksum.
func (s *Store) writeCopy(ctx context.Context, location catalog.Location, data []byte, checksum uint64) error {
	target := copyIdentity{Copy: location.Copy, SizeBytes: int64(len(data)), Checksum: checksum}
	if location.Tier == model.Cold {
		return s.writeObject(ctx, GetObjectKey(location.Copy), data)
	}
	buffer := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buffer)
	for offset := 0; offset == 0 || offset < len(data); offset += chunkBytes {
		header := chunkHeader{Copy: target.Copy, SizeBytes: target.SizeBytes, Checksum: checksum, Offset: int64(offset)}
		chunk := data[offset:min(offset+chunkBytes, len(data))]
		var err error
		if s.isLocal(location) {
			err = s.disk.writeChunk(target, header.Offset, chunk)
		} else {
			_, err = s.transferChunk(ctx, location.Node, writeMethod,
				append(header.appendEncoded(buffer[:0]), chunk...), target.countChunkWork(header.Offset, len(chunk)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyCopy has the node that holds a hot or warm copy read all of it and compare its checksum.
func (s *Store) verifyCopy(ctx context.Context, entry *catalog.Part, location catalog.Location) error {
	_, err := invokeNode[copyIdentity, struct{}](ctx, s, location.Node, verifyMethod, identifyCopy(entry, location))
	return err
}

// readLocalCopy fills and returns buffer, which the caller must not reuse after an error. With readMethod, it refuses
// to read a damaged copy, so that the caller fails over to another one.
func (s *Store) readLocalCopy(method string, id model.CopyID, offset int64, buffer []byte) ([]byte, error) {
	if _, isDamaged := s.damagedCopies.Load(id); isDamaged && method == readMethod {
		return nil, model.Errorf(model.CodeCorrupt, "copy=%d is damaged and awaits repair", id)
	}
	err := s.disk.reads.run(int64(len(buffer)), func() error {
		_, err := s.disk.readRange(id, offset, buffer)
		if err != nil {
			s.copiesToVerify.Store(id, struct{}{})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return buffer, nil
}

// verifyLocalCopy records in damagedCopies whether a copy has the expected contents.
func (s *Store) verifyLocalCopy(expected copyIdentity) error {
	_, err, _ := s.verifications.Do(fmt.Sprint(expected), func() (any, error) {
		err := s.disk.verify(expected)
		if errors.Is(err, errDiskStalled) {
			return nil, err
		}
		if err == nil {
			s.damagedCopies.Delete(expected.Copy)
		} else if _, wasDamaged := s.damagedCopies.LoadOrStore(expected.Copy, struct{}{}); !wasDamaged {
			s.copiesToVerify.Store(expected.Copy, struct{}{})
		}
		return nil, err
	})
	return err
}
