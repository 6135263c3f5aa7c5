package gateway

import (
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	pb "rowlock/internal/node/gateway/rowlockv1"
)

// procedures has the path of each gRPC method that Mount serves.
var procedures = func() map[string]bool {
	paths := map[string]bool{
		"/" + grpchealth.HealthV1ServiceName + "/Check":                       true,
		"/" + grpchealth.HealthV1ServiceName + "/Watch":                       true,
		"/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo":      true,
		"/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo": true,
	}
	methods := pb.File_rowlock_v1_locks_proto.Services().ByName("Locks").Methods()
	for i := range methods.Len() {
		paths["/"+pb.LocksName+"/"+string(methods.Get(i).Name())] = true
	}
	return paths
}()

// RefuseUnknownMethods answers a gRPC call of any other method with UNIMPLEMENTED, by which a newer caller detects an older node.
// The mux would answer with a page of text, which some gRPC libraries report as INTERNAL.
func RefuseUnknownMethods(next http.Handler) http.Handler {
	errors := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if procedures[r.URL.Path] || !strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
			next.ServeHTTP(w, r)
			return
		}
		unknown := connect.NewError(connect.CodeUnimplemented, fmt.Errorf("this node has no method %.100q", r.URL.Path))
		_ = errors.Write(w, r, unknown) // it fails only if the caller has gone
	})
}
