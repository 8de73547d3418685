package tier

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
)

// The RPC methods on single copies.
const (
	readMethod   = "tier.read"
	writeMethod  = "tier.write"
	linkMethod   = "tier.link"
	verifyMethod = "tier.verify"
	// readDamagedMethod is readMethod, also for a copy that has failed its verification.
	readDamagedMethod = "tier.read_damaged"
	// reserveMethod allocates a copy up to ReserveFraction, so that its write is accepted.
	reserveMethod = "tier.allocate_reserve"
)

// chunkHeader precedes the bytes of a write, and is the whole request of a read. It has a fixed binary layout, because
// CBOR would copy each chunk twice more.
type chunkHeader struct {
	Copy      model.CopyID
	SizeBytes int64 // Write: of the whole copy. Read: of the range.
	Checksum  uint64
	Offset    int64
}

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
	return header, request[disk.ChunkHeaderBytes:], nil
}

type linkRequest struct {
	Source model.CopyID
	Target disk.Identity
}

func (s *Store) registerHandlers() {
	for _, method := range []string{readMethod, readDamagedMethod} {
		s.Transport.HandlePooled(method, func(_ context.Context, _ model.Peer, request []byte) ([]byte, error) {
			header, _, err := decodeChunk(request)
			if err != nil {
				return nil, err
			}
			if header.SizeBytes > disk.ChunkBytes {
				return nil, model.Errorf(model.CodeInvalidArgument, "read length=%d exceeds %d",
					header.SizeBytes, disk.ChunkBytes)
			}
			return s.Disk.ReadCopy(header.Copy, header.Offset, rpc.AllocateResponse(int(header.SizeBytes)),
				method == readDamagedMethod)
		})
	}
	s.Transport.HandleBorrowed(writeMethod, func(_ context.Context, _ model.Peer, request []byte) ([]byte, error) {
		header, chunk, err := decodeChunk(request)
		if err != nil {
			return nil, err
		}
		return nil, s.Disk.WriteChunk(
			disk.Identity{Copy: header.Copy, SizeBytes: header.SizeBytes, Checksum: header.Checksum}, header.Offset, chunk)
	})
	rpc.Register(s.Transport, readFileMethod, s.readFileDirectly)
	rpc.Register(s.Transport, reserveMethod, func(_ context.Context, target disk.Identity) (struct{}, error) {
		return struct{}{}, s.Disk.AllocateUpTo(target.Copy, target.SizeBytes, disk.ReserveFraction)
	})
	rpc.Register(s.Transport, linkMethod, func(_ context.Context, request linkRequest) (struct{}, error) {
		return struct{}{}, s.Disk.Link(request.Source, request.Target)
	})
	rpc.Register(s.Transport, verifyMethod, func(_ context.Context, expected disk.Identity) (struct{}, error) {
		s.Disk.DropCache(expected.Copy) // A failed checksum can also come from a cached page of an intact file.
		return struct{}{}, s.Disk.VerifyCopy(expected)
	})
}

// transferChunk calls readMethod or writeMethod on another node, whose disk has to transfer workBytes.
func (s *Store) transferChunk(
	ctx context.Context, id model.NodeID, method string, request []byte, workBytes int64,
) ([]byte, error) {
	timeout := disk.ComputeTimeout(2*disk.DefaultTimeout, workBytes) // The node reports a stall of its disk itself.
	return member.Call(ctx, s.Node, id, method, func(ctx context.Context, peer model.Peer) ([]byte, error) {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := s.Transport.Call(callContext, peer, rpc.Bulk, method, request)
		if err != nil && callContext.Err() != nil && ctx.Err() == nil {
			err = model.Errorf(model.CodeUnavailable, "no response within timeout=%s", timeout)
		}
		return response, err
	})
}

// readCopy reads a byte range of one copy, without verifying it.
func (s *Store) readCopy(ctx context.Context, location catalog.Location, offset, length int64) ([]byte, error) {
	switch {
	case location.Tier == model.Cold && s.Bucket.Client == nil:
		return nil, bucket.ErrNoObjectStore
	case location.Tier == model.Cold:
		return s.Bucket.Client.ReadRange(ctx, bucket.GetObjectKey(location.Copy), offset, length)
	default:
		return s.readDiskCopy(ctx, readMethod, location, offset, length)
	}
}

// HasReadableCopy reports whether the first byte of some copy of entry can be read. A node refuses the read of a file that
// has failed its verification.
func (s *Store) HasReadableCopy(ctx context.Context, entry *catalog.Part) bool {
	isReadable := func(location catalog.Location) bool {
		_, err := s.readCopy(ctx, location, 0, 1)
		return err == nil
	}
	return slices.ContainsFunc(entry.Locations, func(location catalog.Location) bool {
		return s.IsLocal(location) && isReadable(location)
	}) || slices.ContainsFunc(entry.Locations, func(location catalog.Location) bool {
		node := s.Catalog.State().GetNode(location.Node)
		return (location.IsObject() || node != nil && node.Up && !s.IsLocal(location)) && isReadable(location)
	})
}

// readDiskCopy is readCopy for a hot or warm copy. method is readMethod or readDamagedMethod.
func (s *Store) readDiskCopy(
	ctx context.Context, method string, location catalog.Location, offset, length int64,
) ([]byte, error) {
	switch {
	case s.IsLocal(location):
		return s.Disk.ReadCopy(location.Copy, offset, make([]byte, length), method == readDamagedMethod)
	case length <= disk.ChunkBytes:
		return s.transferChunk(ctx, location.Node, method,
			chunkHeader{Copy: location.Copy, SizeBytes: length, Offset: offset}.appendEncoded(nil), length)
	}
	data := make([]byte, 0, length)
	for done := int64(0); done < length; done += disk.ChunkBytes {
		chunk, err := s.readDiskCopy(ctx, method, location, offset+done, min(disk.ChunkBytes, length-done))
		if err != nil {
			return nil, err
		}
		data = append(data, chunk...)
	}
	return data, nil
}

// WriteCopy returns once the copy is durable and has been read back with the given checksum.
func (s *Store) WriteCopy(ctx context.Context, location catalog.Location, data []byte, checksum uint64) error {
	target := disk.Identity{Copy: location.Copy, SizeBytes: int64(len(data)), Checksum: checksum}
	if location.Tier == model.Cold {
		return s.Bucket.WriteObject(ctx, bucket.GetObjectKey(location.Copy), data)
	}
	buffer := disk.ChunkBuffers.Get().(*disk.ChunkBuffer)
	defer disk.ChunkBuffers.Put(buffer)
	for offset := 0; offset == 0 || offset < len(data); offset += disk.ChunkBytes {
		header := chunkHeader{Copy: target.Copy, SizeBytes: target.SizeBytes, Checksum: checksum, Offset: int64(offset)}
		chunk := data[offset:min(offset+disk.ChunkBytes, len(data))]
		var err error
		if s.IsLocal(location) {
			err = s.Disk.WriteChunk(target, header.Offset, chunk)
		} else {
			_, err = s.transferChunk(ctx, location.Node, writeMethod,
				append(header.appendEncoded(buffer[:0]), chunk...), target.CountChunkWork(header.Offset, len(chunk)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyCopy has the node that holds a hot or warm copy read all of it and compare its checksum.
func (s *Store) VerifyCopy(ctx context.Context, entry *catalog.Part, location catalog.Location) error {
	_, err := member.Invoke[disk.Identity, struct{}](ctx, s.Node, location.Node, verifyMethod,
		disk.IdentifyCopy(entry, location))
	return err
}

// LinkCopy gives the file source of entry the further name target on the same node, and verifies it.
func (s *Store) LinkCopy(ctx context.Context, entry *catalog.Part, source, target catalog.Location) error {
	request := linkRequest{Source: source.Copy, Target: disk.IdentifyCopy(entry, target)}
	_, err := member.Invoke[linkRequest, struct{}](ctx, s.Node, target.Node, linkMethod, request)
	return err
}
