package httpserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// serveByPath echoes the body and X-Name, the latter as a trailer, unless the path selects another behavior.
func serveByPath(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/refuse":
		writer.WriteHeader(http.StatusTooManyRequests)
	case "/panic":
		panic("test")
	case "/block":
		<-request.Context().Done()
	case "/deadline":
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		_, err := io.ReadAll(request.Body)
		_, _ = fmt.Fprint(writer, errors.Is(err, os.ErrDeadlineExceeded))
	default:
		_, _ = io.Copy(writer, request.Body)
		writer.Header().Set(http.TrailerPrefix+"X-Name", request.Header.Get("X-Name"))
	}
}

func newTestHTTP2Server() *Server {
	return NewUnaryHTTP2(&http.Server{Handler: http.HandlerFunc(serveByPath), ErrorLog: log.New(io.Discard, "", 0)})
}

func TestHTTP2ServesConcurrentRequestsOfAnySize(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			server, transport := newTestHTTP2Server(), certificateSource.Client().Transport.(*http.Transport).Clone()
			if scheme == "https" {
				server.TLSConfig = certificateSource.TLS.Clone()
				server.TLSConfig.NextProtos = nil
			}
			url := scheme + "://" + startListening(t, server)
			transport.Protocols, transport.MaxConnsPerHost, transport.TLSClientConfig.NextProtos = new(http.Protocols), 1, nil
			transport.Protocols.SetHTTP2(true)
			transport.Protocols.SetUnencryptedHTTP2(true)
			transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerConnection: 128 << 10, MaxReceiveBufferPerStream: 32 << 10}
			defer transport.CloseIdleConnections()
			var senders sync.WaitGroup
			for index := range 24 {
				senders.Go(func() {
					// The bodies of refused requests must return to the window, or the others would stall.
					path, body, name := []string{"/echo", "/refuse"}[index%2], bytes.Repeat([]byte{byte(index)}, index*index*4000), strings.Repeat("~", index*1000)
					request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+path, bytes.NewReader(body))
					request.Header.Set("X-Name", name)
					response, err := transport.RoundTrip(request)
					if err != nil {
						t.Errorf("request %d: %v", index, err)
						return
					}
					defer response.Body.Close()
					expectedStatus := http.StatusOK
					if path == "/refuse" {
						expectedStatus, body, name = http.StatusTooManyRequests, nil, ""
					}
					echoed, err := io.ReadAll(response.Body)
					if err != nil || response.ProtoMajor != 2 || response.StatusCode != expectedStatus || !bytes.Equal(echoed, body) || response.Trailer.Get("X-Name") != name {
						t.Errorf("request %d: %s status=%d body_bytes=%d error=%v, expected status=%d with body_bytes=%d and the trailer",
							index, response.Proto, response.StatusCode, len(echoed), err, expectedStatus, len(body))
					}
				})
			}
			senders.Wait()
		})
	}
}

// frameClient sends single frames.
type frameClient struct {
	*testClient
	*http2.Framer
}

func connectHTTP2(t *testing.T, address string) frameClient {
	t.Helper()
	client := connect(t, address)
	client.send(http2.ClientPreface)
	framer := http2.NewFramer(client.socket, client.reader)
	_ = framer.WriteSettings()
	return frameClient{client, framer}
}

// openStream sends the headers and the first bytes of a request.
func (c frameClient) openStream(id uint32, path string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	_ = encoder.WriteField(hpack.HeaderField{Name: ":method", Value: http.MethodPost})
	_ = encoder.WriteField(hpack.HeaderField{Name: ":path", Value: path, Sensitive: true})
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
	_ = c.WriteData(id, false, []byte("first"))
}

// expectFrame checks the next DATA, RST_STREAM, GOAWAY or PING frame.
func (c frameClient) expectFrame(expected string) {
	c.t.Helper()
	for actual := ""; actual != expected; {
		switch frame, err := c.ReadFrame(); frame := frame.(type) {
		case nil:
			actual = err.Error()
		case *http2.DataFrame:
			actual = fmt.Sprintf("data %d %s", frame.StreamID, frame.Data())
		case *http2.RSTStreamFrame:
			actual = fmt.Sprintf("reset %d %s", frame.StreamID, frame.ErrCode)
		case *http2.GoAwayFrame:
			actual = fmt.Sprintf("goaway %d %s", frame.LastStreamID, frame.ErrCode)
		case *http2.PingFrame:
			actual = "ping"
		default:
			continue
		}
		if actual != expected {
			c.t.Fatalf("frame=%q, expected %q", actual, expected)
		}
	}
}

func TestHTTP2FailuresEndOnlyTheirStream(t *testing.T) {
	client := connectHTTP2(t, startListening(t, newTestHTTP2Server()))
	client.openStream(1, "/panic")
	client.expectFrame("reset 1 INTERNAL_ERROR")
	client.openStream(3, "/deadline")
	client.expectFrame("data 3 true")
	client.expectFrame("reset 3 NO_ERROR")
	client.openStream(5, "")
	client.expectFrame("reset 5 PROTOCOL_ERROR")
	client.openStream(7, "/echo")
	_ = client.WriteDataPadded(7, true, []byte(" last"), make([]byte, 20))
	client.expectFrame("data 7 first last")
}

func TestHTTP2ResetCancelsTheHandler(t *testing.T) {
	isCanceled := make(chan struct{})
	client := connectHTTP2(t, startListening(t, NewUnaryHTTP2(&http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
		close(isCanceled)
	})})))
	client.openStream(1, "/")
	_ = client.WriteRSTStream(1, http2.ErrCodeCancel)
	<-isCanceled
	_ = client.WritePing(false, [8]byte{})
	client.expectFrame("ping")
}

func TestHTTP2LimitsStreamsAndUnreadBytes(t *testing.T) {
	client := connectHTTP2(t, startListening(t, newTestHTTP2Server()))
	const refusedID = 2*maxStreamCount + 1
	for id := uint32(1); id <= refusedID; id += 2 {
		client.openStream(id, "/block")
	}
	client.expectFrame(fmt.Sprintf("reset %d REFUSED_STREAM", refusedID))
	for range receiveWindowBytes / maxFrameBytes {
		_ = client.WriteData(1, false, make([]byte, maxFrameBytes))
	}
	client.expectFrame(fmt.Sprintf("goaway %d FLOW_CONTROL_ERROR", refusedID))
}

func TestHTTP2ShutdownFinishesOpenStreams(t *testing.T) {
	server := newTestHTTP2Server()
	client := connectHTTP2(t, startListening(t, server))
	client.openStream(1, "/echo")
	_ = client.WritePing(false, [8]byte{})
	client.expectFrame("ping")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Shutdown with an open stream: error=%v, expected %v", err, context.DeadlineExceeded)
	}
	client.expectFrame("goaway 1 NO_ERROR")
	client.openStream(3, "/echo")
	client.expectFrame("reset 3 REFUSED_STREAM")
	_ = client.WriteData(1, true, nil)
	client.expectFrame("data 1 first")
	client.expectFrame("EOF")
	if err := server.Shutdown(t.Context()); err != nil {
		t.Errorf("Shutdown without streams: error=%v", err)
	}
}

// FuzzHTTP2Session checks that after any frames, every handler ends and the bytes of the window are accounted for.
func FuzzHTTP2Session(f *testing.F) {
	var frames bytes.Buffer
	client := frameClient{Framer: http2.NewFramer(&frames, nil)}
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	for index, path := range []string{"/echo", "/refuse", "/block"} {
		id := uint32(2*index + 1)
		client.openStream(id, path)
		_ = errors.Join(client.WriteDataPadded(id, true, []byte("a"), []byte{0}), client.WriteWindowUpdate(id, 2), client.WriteRSTStream(id+2, 0))
		f.Add(bytes.Clone(frames.Bytes()))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		server := newTestHTTP2Server()
		clientEnd, serverEnd := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, clientEnd) }()
		go func() {
			_, _ = clientEnd.Write(input)
			_ = clientEnd.Close()
		}()
		session := newHTTP2Session(server, serverEnd, "")
		session.run()
		_ = server.Close()
		server.streamWorkers.Wait()
		if session.bufferedBytes != 0 && len(input) < receiveWindowBytes {
			t.Errorf("buffered_bytes=%d, expected 0", session.bufferedBytes)
		}
	})
}
