package transport

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/id"
)

// typedDecoder accepts any collection that fits in a message.
var typedDecoder = func() cbor.DecMode {
	mode, err := cbor.DecOptions{MaxArrayElements: MaxMessageSize, MaxMapPairs: MaxMessageSize}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}()

// CallTyped is Endpoint.Call with a request and a response encoded as CBOR.
func CallTyped[Request, Response any](
	ctx context.Context, endpoint *Endpoint, to id.Node, method Method, request Request,
) (Response, error) {
	var response Response
	body, err := cbor.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode %s request: %w", method.Name, err)
	}
	reply, err := endpoint.Call(ctx, to, method, body)
	if err != nil {
		return response, err
	}
	if err := typedDecoder.Unmarshal(reply, &response); err != nil {
		return response, fmt.Errorf("decode %s response from %s: %w", method.Name, to, err)
	}
	return response, nil
}

// HandleTyped registers the handler of a method that is called with CallTyped.
func HandleTyped[Request, Response any](
	endpoint *Endpoint, method Method, handler func(context.Context, id.Node, Request) (Response, error),
) {
	endpoint.Handle(method, func(ctx context.Context, from id.Node, body []byte) ([]byte, error) {
		var request Request
		if err := typedDecoder.Unmarshal(body, &request); err != nil {
			return nil, fmt.Errorf("decode %s request from %s: %w", method.Name, from, err)
		}
		response, err := handler(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return cbor.Marshal(response)
	})
}
