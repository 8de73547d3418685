package rpc

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// Register registers a handler whose request and response are CBOR.
func Register[Request, Response any](
	t *Transport, method string, handler func(context.Context, Request) (Response, error),
) {
	t.Handle(method, func(ctx context.Context, _ model.Peer, data []byte) ([]byte, error) {
		var request Request
		if err := wire.Unmarshal(data, &request); err != nil {
			return nil, err
		}
		response, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(response), nil
	})
}

// Invoke calls a method that the peer registered with Register.
func Invoke[Request, Response any](
	ctx context.Context, t *Transport, to model.Peer, lane Lane, method string, request Request,
) (Response, error) {
	var response Response
	data, err := t.Call(ctx, to, lane, method, wire.Marshal(request))
	if err == nil {
		err = wire.Unmarshal(data, &response)
	}
	return response, err
}
