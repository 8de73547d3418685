package rpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	handshakeTimeout = 10 * time.Second
	maxHelloBytes    = 4096
)

// Hello is the first frame of a connection in each direction. The client offers the versions MinVersion to Version,
// and the server answers with the highest that both support in both fields.
type Hello struct {
	MinVersion model.ClusterVersion
	Version    model.ClusterVersion
	ClusterID  uint64
	From       model.Peer
	To         model.NodeID // Zero accepts any node.
}

// ReadHello reads exactly the first frame of a connection without TLS. A proxy can use it to identify the caller.
func ReadHello(reader io.Reader) (Hello, error) {
	var hello Hello
	header, payload, err := readFrame(reader, maxHelloBytes)
	switch {
	case err != nil:
		return hello, err
	case header.kind == frameError:
		return hello, decodeError(payload)
	case header.kind != frameHello:
		return hello, model.Errorf(model.CodeCorrupt, "first frame has kind=%d, expected %d", header.kind, frameHello)
	}
	err = wire.Unmarshal(payload, &hello)
	return hello, err
}

func writeHello(writer io.Writer, hello Hello) error {
	_, err := writer.Write(appendFrame(nil, frameHeader{kind: frameHello}, wire.Marshal(hello)))
	return err
}

func (t *Transport) createHello(to model.NodeID) Hello {
	return Hello{
		MinVersion: model.MinClusterVersion, Version: model.MaxClusterVersion,
		ClusterID: t.clusterID.Load(), From: t.Self(), To: to,
	}
}

// negotiateVersion returns the highest version of both nodes, or why they must not connect.
func negotiateVersion(local, remote Hello) (model.ClusterVersion, error) {
	version := min(local.Version, remote.Version)
	switch {
	case version < max(local.MinVersion, remote.MinVersion):
		return 0, fmt.Errorf("node=%s supports RPC versions %d to %d, and node=%s supports %d to %d",
			local.From.ID, local.MinVersion, local.Version, remote.From.ID, remote.MinVersion, remote.Version)
	case remote.ClusterID != 0 && local.ClusterID != 0 && remote.ClusterID != local.ClusterID:
		return 0, fmt.Errorf("peer has cluster_id=%016x, expected %016x", local.ClusterID, remote.ClusterID)
	case remote.To != 0 && remote.To != local.From.ID:
		return 0, model.Errorf(model.CodeGone, "peer has node=%s, expected %s", local.From.ID, remote.To)
	}
	return version, nil
}

func (c *clientConnection) performHandshake(stream net.Conn) error {
	local := c.transport.createHello(c.peer.ID)
	if err := writeHello(stream, local); err != nil {
		return err
	}
	remote, err := ReadHello(stream)
	if err != nil {
		return err
	}
	version, err := negotiateVersion(local, remote)
	c.version.Store(uint32(version))
	return err
}

func (s *serverConnection) performHandshake(stream net.Conn) error {
	timer := time.AfterFunc(handshakeTimeout, func() { s.fail(context.DeadlineExceeded) })
	defer timer.Stop()
	remote, err := ReadHello(stream)
	if err != nil {
		return err
	}
	s.peer = remote.From
	local := s.transport.createHello(remote.From.ID)
	version, err := negotiateVersion(local, remote)
	if err != nil {
		_, _ = stream.Write(appendFrame(nil, frameHeader{kind: frameError}, encodeError(err)))
		return err
	}
	local.MinVersion, local.Version = version, version
	return writeHello(stream, local)
}

// handshakeFailureLifetime exceeds the interval at which a node dials a peer that it needs.
const handshakeFailureLifetime = 10 * time.Second

type handshakeFailure struct {
	err      error
	failedAt time.Time
}

// recordHandshakeFailure ignores the errors that a peer causes by being stopped or replaced.
func (c *clientConnection) recordHandshakeFailure(err error) {
	if c.ctx.Err() == nil && !model.HasCode(err, model.CodeGone) {
		c.transport.handshakeFailure.Store(&handshakeFailure{
			fmt.Errorf("the handshake with address=%s failed: %w", c.peer.Address, err), time.Now(),
		})
	}
}

// GetHandshakeFailure returns why a peer that accepts connections has recently been unusable, or nil.
func (t *Transport) GetHandshakeFailure() error {
	if failure := t.handshakeFailure.Load(); failure != nil && time.Since(failure.failedAt) < handshakeFailureLifetime {
		return failure.err
	}
	return nil
}
