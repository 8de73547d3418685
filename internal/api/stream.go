package api

import (
	"net"
	"net/http"
)

// NeedsContentLength reports whether a client cannot see that a response of unknown length is truncated. Under TLS,
// nginx takes even a reset for the end of an HTTP/1.0 response.
func NeedsContentLength(request *http.Request) bool {
	return request.TLS != nil && !request.ProtoAtLeast(1, 1)
}

// StartStream must precede a response of unknown length. HTTP/1.0 marks the end of one only by an orderly close, so
// until finish(true), every end of its connection is a reset, even if this process is killed.
func StartStream(writer http.ResponseWriter, request *http.Request) (finish func(isComplete bool)) {
	connection := request.Context().Value(connectionKey{})
	if limited, isLimited := connection.(*limitedConnection); isLimited {
		connection = limited.Conn
	}
	socket, isTCP := connection.(*net.TCPConn)
	if request.ProtoAtLeast(1, 1) || !isTCP {
		return func(bool) {}
	}
	// The calls fail only if the connection is already closed.
	_ = socket.SetLinger(0)
	return func(isComplete bool) {
		if isComplete && http.NewResponseController(writer).Flush() == nil {
			_ = socket.SetLinger(-1)
		} else {
			_ = socket.Close()
		}
	}
}
