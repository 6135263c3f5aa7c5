package clustertest

import (
	"context"
	"net"
	"testing"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

func TestAClientWithADialerKeepsItsLeaseThroughALongRunQueue(t *testing.T) {
	suite.KnownIssueByTiming(t)
	suite.Long(t)
	cluster := localtest.Start(t, local.Config{})
	dialer := rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return struct{ net.Conn }{conn}, err
	})
	wantKeptThroughALongRunQueue(t, func() *rowlock.Txn {
		holder := dial(t, cluster, dialer).Begin()
		lock(t, holder, newTable(), x, 1)
		return holder
	})
}
