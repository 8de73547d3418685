package memnet

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const latency, serverAddress = time.Millisecond, "127.0.1.2:80"

var (
	clientIP, serverIP = netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.1.2")
	requestLink        = Link{clientIP, serverIP}
)

type fixture struct {
	*Network
	t                      *testing.T
	clientHost, serverHost *Host
	client, server         net.Conn
}

func runConnected(t *testing.T, test func(fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{Network: New(latency), t: t}
		f.clientHost, f.serverHost = f.StartHost(clientIP), f.StartHost(serverIP)
		listener, err := f.serverHost.Listen(serverAddress)
		f.expectError(err, nil)
		f.client, err = f.clientHost.Dial(t.Context(), "tcp", serverAddress)
		f.expectError(err, nil)
		f.server, err = listener.Accept()
		f.expectError(err, nil)
		test(f)
	})
}

func (f fixture) expectError(err, expected error) {
	f.t.Helper()
	if !errors.Is(err, expected) {
		f.t.Fatalf("error=%v, expected %v", err, expected)
	}
}

func (f fixture) writeText(connection net.Conn, text string) {
	f.t.Helper()
	_, err := io.WriteString(connection, text)
	f.expectError(err, nil)
}

// expectRead reads with a timeout of a minute.
func (f fixture) expectRead(connection net.Conn, expectedText string, expectedError error, expectedDelay time.Duration) {
	f.t.Helper()
	buffer, startTime := make([]byte, 16), time.Now()
	f.expectError(connection.SetDeadline(startTime.Add(time.Minute)), nil)
	byteCount, err := connection.Read(buffer)
	f.expectError(err, expectedError)
	if text, delay := string(buffer[:byteCount]), time.Since(startTime); text != expectedText || delay != expectedDelay {
		f.t.Fatalf("text=%q delay=%s, expected %q after %s", text, delay, expectedText, expectedDelay)
	}
}

func (f fixture) expectDialError(expected error) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := f.clientHost.Dial(ctx, "tcp", serverAddress)
	f.expectError(err, expected)
}

func TestBytesKeepTheirOrderWhenADelayEnds(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.SetDelay(requestLink, time.Second)
		f.writeText(f.client, "a")
		f.SetDelay(requestLink, 0)
		f.writeText(f.client, "b")
		f.expectError(f.client.Close(), nil)
		f.expectRead(f.server, "ab", nil, time.Second+latency)
		f.expectRead(f.server, "", io.EOF, 0)
	})
}

func TestCutHoldsOneDirectionUntilHeal(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.Cut(requestLink)
		f.writeText(f.client, "request")
		f.writeText(f.server, "response")
		f.expectRead(f.client, "response", nil, latency)
		f.expectDialError(context.DeadlineExceeded)
		time.AfterFunc(time.Second, f.Heal)
		f.expectRead(f.server, "request", nil, time.Second)
		f.expectDialError(nil)
	})
}

func TestWriteBlocksAtTheWindow(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.expectError(f.client.SetDeadline(time.Now().Add(time.Second)), nil)
		byteCount, err := f.client.Write(make([]byte, windowBytes+1))
		if f.expectError(err, os.ErrDeadlineExceeded); byteCount != windowBytes {
			f.t.Errorf("written_bytes=%d, expected %d", byteCount, windowBytes)
		}
	})
}

func TestKillResetsAfterTheWrittenBytes(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.writeText(f.server, "last")
		f.serverHost.Kill()
		_, err := io.WriteString(f.server, "late")
		f.expectError(err, net.ErrClosed)
		f.expectRead(f.client, "last", nil, latency)
		f.expectRead(f.client, "", syscall.ECONNRESET, 0)
		f.expectDialError(syscall.ECONNREFUSED)
	})
}

func TestPowerOffIsSilentUntilTheNextStart(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.serverHost.PowerOff()
		f.expectError(f.server.Close(), nil)
		f.writeText(f.client, "request")
		f.expectRead(f.client, "", os.ErrDeadlineExceeded, time.Minute)
		f.expectDialError(context.DeadlineExceeded)
		f.StartHost(serverIP)
		f.expectRead(f.client, "", syscall.ECONNRESET, 0)
		f.expectDialError(syscall.ECONNREFUSED)
	})
}
