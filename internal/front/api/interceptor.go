package api

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// An interceptor runs between the RPC library and the services' methods.
type interceptor struct{}

func (interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c := callerOf(ctx)
		c.enterMethod()
		if c.verifiedBody != nil && hasOtherSource(request.Any().(proto.Message), *c.verifiedBody) {
			return nil, rpcError(corruptRequest())
		}
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		message, _ := response.Any().(proto.Message)
		// The work is done, so a deadline that passes now must not replace the answer.
		return response, c.takeTurn(c.connected, c.memory.tenant.encodings.of(proto.Size(message), portProcessors()))
	}
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		callerOf(ctx).enterMethod()
		return next(ctx, streamingCall{conn, callerOf(ctx)})
	}
}

// A streamingCall sends each message of a response as soon as the RPC library has encoded it.
type streamingCall struct {
	connect.StreamingHandlerConn
	caller *caller
}

func (c streamingCall) Send(message any) error {
	if err := c.StreamingHandlerConn.Send(message); err != nil {
		return err
	}
	return c.caller.response.sendAndFlush()
}

// Receive adds a Failure to the error for a sole request that cannot be decoded. A batch stream
// reports that error in a message instead, since the stream's other requests may have committed.
func (c streamingCall) Receive(message any) error {
	err := c.StreamingHandlerConn.Receive(message)
	if err != nil && !errors.Is(err, io.EOF) && c.Spec().StreamType == connect.StreamTypeServer {
		return invalid(err)
	}
	return err
}
