package rpc

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
)

func TestServerSelectsHighestCommonVersion(t *testing.T) {
	server := NewTransport(Options{Self: model.Peer{ID: 1}, Listener: porttest.Listen(t)})
	defer server.Close()
	const oldest, newest = model.MinClusterVersion, model.MaxClusterVersion
	for _, testCase := range []struct {
		name                             string
		minVersion, maxVersion, expected model.ClusterVersion
	}{
		{"same release", oldest, newest, newest},
		{"next release", newest, newest + 1, newest},
		{"previous release", oldest - 1, oldest, oldest},
		{"release 0.2.0", 0, 2, 0},
		{"two releases ahead", newest + 1, newest + 2, 0},
	} {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Self().Address)
		if err != nil {
			t.Fatal(err)
		}
		writeErr := writeHello(socket, Hello{MinVersion: testCase.minVersion, Version: testCase.maxVersion})
		hello, err := ReadHello(socket)
		err = errors.Join(writeErr, err, socket.Close())
		if hello.Version != testCase.expected ||
			(err != nil && !strings.Contains(err.Error(), "supports RPC versions")) {
			t.Errorf("%s: version=%d error=%v, expected version=%d",
				testCase.name, hello.Version, err, testCase.expected)
		}
	}
}

func TestClientRefusesVersionThatItDidNotOffer(t *testing.T) {
	listener := porttest.Listen(t)
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			_, _ = ReadHello(socket)
			_ = writeHello(socket, Hello{MinVersion: model.MaxClusterVersion + 1, Version: model.MaxClusterVersion + 1})
		}
	}()
	client := NewTransport(Options{Self: model.Peer{ID: 1}, Listener: porttest.Listen(t)})
	defer client.Close()
	_, err := client.Call(t.Context(), model.Peer{Address: listener.Addr().String()}, Control, "method", nil)
	if !model.HasCode(err, model.CodeUnavailable) || !strings.Contains(err.Error(), "supports RPC versions") {
		t.Errorf("error=%v, expected one that names the versions", err)
	}
}
