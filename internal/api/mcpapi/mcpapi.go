// Package mcpapi serves the Model Context Protocol over HTTP. Its tools send requests to the node's own router with the
// caller's credentials, so they have the scopes and limits of the API.
package mcpapi

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/mcpserver"
)

// Register adds the route /mcp to router.
func Register(router *api.Router) {
	// Without sessions, any node answers any request. The router checks the Host header, unless there are keys.
	options := &mcp.StreamableHTTPOptions{Stateless: true, JSONResponse: true, DisableLocalhostProtection: true}
	router.Handle("POST /mcp", api.ScopeRead, api.WriteError, func(writer http.ResponseWriter, request *http.Request) error {
		connection, err := client.New(client.Options{
			URLs: []string{"http://localhost"}, Transport: localTransport{router, request}, RetryTimeout: -1,
			APIKey: router.GetSecret(request), Tenant: api.GetTenant(request),
		})
		if err != nil {
			return err
		}
		getServer := func(*http.Request) *mcp.Server { return mcpserver.NewServer(connection) }
		mcp.NewStreamableHTTPHandler(getServer, options).ServeHTTP(writer, request)
		return nil
	})
}

// localTransport passes requests to handler, and cancels them with parent.
type localTransport struct {
	handler http.Handler
	parent  *http.Request
}

func (t localTransport) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	defer admission.RecoverPanic(&err)
	ctx, cancel := context.WithCancel(context.Background()) // Without the admission state of parent.
	defer cancel()
	defer context.AfterFunc(t.parent.Context(), cancel)()
	response := &bufferedResponse{header: http.Header{}, status: http.StatusOK}
	localRequest := request.WithContext(ctx)
	localRequest.RemoteAddr = t.parent.RemoteAddr
	t.handler.ServeHTTP(response, localRequest)
	// The reservations of localRequest have ended, but the tool has yet to decode and print its response.
	const responseSizeFactor = 12
	if err := admission.ReserveResponse(t.parent.Context(), responseSizeFactor*int64(response.Len())); err != nil {
		return nil, err
	}
	return &http.Response{
		StatusCode: response.status, Header: response.header, Body: io.NopCloser(response), Request: request,
	}, nil
}

type bufferedResponse struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *bufferedResponse) Header() http.Header    { return r.header }
func (r *bufferedResponse) WriteHeader(status int) { r.status = status }
