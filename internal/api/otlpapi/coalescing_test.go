package otlpapi

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestSmallWritesAreSentTogetherAndBeforeClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, socket := net.Pipe()
		server := &coalescingConnection{Conn: socket}
		mustSucceed(io.WriteString(server, "headers,"))
		mustSucceed(io.WriteString(server, "trailers"))
		buffer := make([]byte, 100)
		if packet := string(buffer[:mustSucceed(client.Read(buffer))]); packet != "headers,trailers" {
			t.Errorf("packet=%q, expected both writes", packet)
		}
		mustSucceed(io.WriteString(server, "goaway"))
		go server.Close()
		if remainder := string(mustSucceed(io.ReadAll(client))); remainder != "goaway" {
			t.Errorf("remainder=%q, expected the write before Close", remainder)
		}
	})
}

func TestWritesToAPeerThatDoesNotReadFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, socket := net.Pipe()
		server, startedAt, writtenBytes := &coalescingConnection{Conn: socket}, time.Now(), 0
		for ; writtenBytes <= maxCoalescedBytes; writtenBytes++ {
			if _, err := server.Write([]byte{0}); err != nil {
				break
			}
		}
		if elapsed := time.Since(startedAt); writtenBytes > maxCoalescedBytes || elapsed != coalescedWriteTimeout {
			t.Errorf("written_bytes=%d after elapsed=%s, expected an error at the timeout", writtenBytes, elapsed)
		}
	})
}
