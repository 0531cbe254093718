package api

import (
	"context"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// handling is what every service's handler is given.
func handling(maxBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxBytes), connect.WithInterceptors(authorizer{}, validText{}))
}

// validText mends the strings of every answer. Many quote a function, and one
// byte that is not UTF-8 would keep the whole answer from being encoded.
type validText struct{}

func (validText) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			mendText(response.Any())
		}
		return response, err
	}
}

func (validText) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (validText) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, validTextStream{conn})
	}
}

type validTextStream struct{ connect.StreamingHandlerConn }

func (s validTextStream) Send(message any) error {
	mendText(message)
	return s.StreamingHandlerConn.Send(message)
}

// mendText writes to no field that is valid, so answers may share their parts.
func mendText(message any) {
	if message, ok := message.(proto.Message); ok {
		mendFields(message.ProtoReflect())
	}
}

func mendFields(m protoreflect.Message) {
	for field, value := range m.Range {
		switch {
		case field.IsMap():
			for key, item := range value.Map().Range {
				if mended, changed := mendValue(item); changed {
					value.Map().Set(key, mended)
				}
			}
		case field.IsList():
			for i := range value.List().Len() {
				if mended, changed := mendValue(value.List().Get(i)); changed {
					value.List().Set(i, mended)
				}
			}
		default:
			if mended, changed := mendValue(value); changed {
				m.Set(field, mended)
			}
		}
	}
}

func mendValue(value protoreflect.Value) (mended protoreflect.Value, changed bool) {
	switch content := value.Interface().(type) {
	case protoreflect.Message:
		mendFields(content)
	case string:
		if !utf8.ValidString(content) {
			return protoreflect.ValueOfString(strings.ToValidUTF8(content, "\uFFFD")), true
		}
	}
	return value, false
}
