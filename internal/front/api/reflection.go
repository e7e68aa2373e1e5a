package api

import (
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

const (
	reflectionV1      = "/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo"
	reflectionV1Alpha = "/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo"

	// maxReflectionBytes bounds a request, which holds one name.
	maxReflectionBytes = 1 << 10
)

// serveReflection lets tools such as grpcurl fetch the schema. Many still use the alpha version of that protocol.
func (s *Server) serveReflection(handling connect.HandlerOption) {
	services := []string{rpc.LedgerServiceName, rpc.AdminServiceName, grpchealth.HealthV1ServiceName}
	if s.backend == nil {
		services = slices.Delete(services, 1, 2)
	}
	reflector := grpcreflect.NewStaticReflector(services...)
	small := connect.WithReadMaxBytes(maxReflectionBytes)
	s.handleService(grpcreflect.NewHandlerV1(reflector, handling, small))
	s.handleService(grpcreflect.NewHandlerV1Alpha(reflector, handling, small))
}
