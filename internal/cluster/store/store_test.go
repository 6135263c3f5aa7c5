package store_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"rowlock/internal/cluster/store"
)

type emptyKV struct{ pb.UnimplementedKVServer }

func (emptyKV) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return &pb.TxnResponse{Header: &pb.ResponseHeader{}}, nil
}

// A coordinator takes handshakes in turn, and a thousand nodes reach for it at once. One that gave up would go to the back of
// the queue, and leave its work behind, so that the queue never got shorter.
func TestANodeKeepsItsPlaceInAQueueOfHandshakes(t *testing.T) {
	const queue = 5 * time.Second
	sample := httptest.NewTLSServer(nil) // for its certificate
	defer sample.Close()
	var handshakes atomic.Int32
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		handshakes.Add(1)
		time.Sleep(queue)
		return &sample.TLS.Certificates[0], nil
	}})))
	pb.RegisterKVServer(server, emptyKV{})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(l)
	defer server.Stop()

	s := store.New(credentials.NewTLS(&tls.Config{InsecureSkipVerify: true}))
	defer s.Close()
	s.SetMembers([]string{l.Addr().String()})
	ctx, cancel := context.WithTimeout(t.Context(), 6*queue)
	defer cancel()
	if _, err := s.Do(ctx); err != nil || handshakes.Load() != 1 {
		t.Errorf("after %d handshakes: %v", handshakes.Load(), err)
	}
}
