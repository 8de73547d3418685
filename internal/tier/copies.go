package tier

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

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

type readRequest struct {
	Copy           model.CopyID
	Offset, Length int64
}

type writeRequest struct {
	Target copyIdentity
	Offset int64
	Chunk  []byte
}

type linkRequest struct {
	Source model.CopyID
	Target copyIdentity
}

// GetObjectKey returns the key of a cold copy. The hash spreads consecutive IDs over 256 prefixes, because S3 limits
// the request rate per prefix.
func GetObjectKey(id model.CopyID) string {
	name := fmt.Sprintf("%016x", uint64(id))
	return fmt.Sprintf("parts/%02x/%s%s", byte(xxh3.HashString(name)), name, copySuffix)
}

func (s *Store) registerHandlers() {
	rpc.Register(s.transport, readMethod, func(_ context.Context, request readRequest) ([]byte, error) {
		if request.Offset < 0 || request.Length < 0 || request.Length > chunkBytes {
			return nil, model.Errorf(model.CodeInvalidArgument, "offset=%d or length=%d is out of range", request.Offset, request.Length)
		}
		return s.readLocalCopy(request.Copy, request.Offset, request.Length)
	})
	rpc.Register(s.transport, writeMethod, func(_ context.Context, request writeRequest) (struct{}, error) {
		return struct{}{}, s.disk.writeChunk(request.Target, request.Offset, request.Chunk)
	})
	rpc.Register(s.transport, linkMethod, func(_ context.Context, request linkRequest) (struct{}, error) {
		return struct{}{}, s.disk.link(request.Source, request.Target)
	})
	rpc.Register(s.transport, verifyMethod, func(_ context.Context, expected copyIdentity) (struct{}, error) {
		return struct{}{}, s.verifyLocalCopy(expected)
	})
}

// invokeNode calls a method on a member of the cluster.
func invokeNode[Request, Response any](ctx context.Context, s *Store, id model.NodeID, method string, request Request) (Response, error) {
	node := s.catalog.State().GetNode(id)
	if node == nil {
		var zero Response
		return zero, model.Errorf(model.CodeUnavailable, "node id=%s is not a member", id)
	}
	response, err := rpc.Invoke[Request, Response](ctx, s.transport, node.Peer, rpc.Bulk, method, request)
	if err != nil {
		err = fmt.Errorf("%s on node=%s: %w", method, node.Name, err)
	}
	return response, err
}

func (s *Store) isLocal(location catalog.Location) bool { return location.Node == s.nodeID }

// readCopy reads a byte range of one copy, without verifying it.
func (s *Store) readCopy(ctx context.Context, location catalog.Location, offset, length int64) ([]byte, error) {
	switch {
	case location.Tier == model.Cold && s.objects == nil:
		return nil, errNoObjectStore
	case location.Tier == model.Cold:
		return s.objects.ReadRange(ctx, GetObjectKey(location.Copy), offset, length)
	case s.isLocal(location):
		return s.readLocalCopy(location.Copy, offset, length)
	case length <= chunkBytes:
		return invokeNode[readRequest, []byte](ctx, s, location.Node, readMethod, readRequest{location.Copy, offset, length})
	}
	data := make([]byte, 0, length)
	for done := int64(0); done < length; done += chunkBytes {
		chunk, err := s.readCopy(ctx, location, offset+done, min(chunkBytes, length-done))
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
	switch {
	case location.Tier == model.Cold && s.objects == nil:
		return errNoObjectStore
	case location.Tier == model.Cold:
		return s.objects.Put(ctx, GetObjectKey(location.Copy), data)
	case s.isLocal(location):
		return s.disk.writeChunk(target, 0, data)
	}
	for offset := 0; offset == 0 || offset < len(data); offset += chunkBytes {
		request := writeRequest{Target: target, Offset: int64(offset), Chunk: data[offset:min(offset+chunkBytes, len(data))]}
		if _, err := invokeNode[writeRequest, struct{}](ctx, s, location.Node, writeMethod, request); err != nil {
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

// readLocalCopy refuses to read a damaged copy, so that the caller fails over to another one.
func (s *Store) readLocalCopy(id model.CopyID, offset, length int64) ([]byte, error) {
	if _, isDamaged := s.damagedCopies.Load(id); isDamaged {
		return nil, model.Errorf(model.CodeCorrupt, "copy=%d is damaged and awaits repair", id)
	}
	data, err := s.disk.readRange(id, offset, length)
	if err != nil {
		s.suspectCopies.Store(id, struct{}{})
	}
	return data, err
}

// verifyLocalCopy records in damagedCopies whether a copy has the expected contents.
func (s *Store) verifyLocalCopy(expected copyIdentity) error {
	_, err, _ := s.verifications.Do(fmt.Sprint(expected), func() (any, error) {
		err := s.disk.verify(expected)
		if err == nil {
			s.damagedCopies.Delete(expected.Copy)
		} else if _, wasDamaged := s.damagedCopies.LoadOrStore(expected.Copy, struct{}{}); !wasDamaged {
			s.suspectCopies.Store(expected.Copy, struct{}{})
		}
		return nil, err
	})
	return err
}
