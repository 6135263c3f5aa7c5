package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"reflect"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"rowlock/internal/clock"
	"rowlock/internal/net/certs"
)

const (
	// stagger is how far apart the coordinators take up a new CA bundle: time for one to rejoin before the next stops.
	stagger = 2 * time.Second
	// leaderlessLimit is how long a member with an old bundle goes without a leader before it blames the bundle.
	// It is twice as long as package membership gives any other cause.
	leaderlessLimit = 20 * time.Second
)

// dialWith has a member dial its peers with the certificates that are in use at that moment. By itself etcd reads the CA bundle only
// when it starts, and a member that the quorum cannot spare would never accept the one that could relieve it.
func dialWith(folder *certs.Folder, s *etcdserver.EtcdServer) {
	server := reflect.ValueOf(s).Elem()
	raft := reflect.ValueOf(private[rafthttp.Transporter](server.FieldByName("r"), "transport")).Elem()
	for _, own := range []*http.Transport{
		private[*http.Transport](server, "peerRt"), private[*http.Transport](raft, "streamRt"), private[*http.Transport](raft, "pipelineRt"),
	} {
		fresh := own.Clone()
		fresh.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := own.DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			cfg := folder.Dialling()
			cfg.ServerName, _, _ = net.SplitHostPort(addr) // it has just been dialled
			ctx, cancel := context.WithTimeout(ctx, own.TLSHandshakeTimeout)
			defer cancel()
			secured := tls.Client(conn, cfg)
			if err := secured.HandshakeContext(ctx); err != nil {
				conn.Close()
				return nil, err
			}
			return secured, nil
		}
		own.RegisterProtocol("https", fresh) // unlike a change of its fields, this is safe while it is in use
		go func() {
			<-s.StopNotify()
			fresh.CloseIdleConnections()
		}()
	}
}

// followBundle stops a member that started with another CA bundle, and so may have connections that this one would refuse.
// The node then rejoins as after a restart. A member that has no peers dials nobody.
func (sv *Supervisor) followBundle(ctx context.Context) {
	m, list := sv.member.Load(), sv.Disk().Coordinators.All()
	if m == nil || sv.cfg.Certs == nil || sv.cfg.Certs.Bundle() == m.bundle || len(list) == 1 {
		return
	}
	now := clock.Now()
	m.outdated = cmp.Or(m.outdated, now)
	if now.Sub(m.outdated) < time.Duration(slices.Index(list, sv.cfg.Self))*stagger {
		return
	}
	mayStop := now.Sub(sv.since) >= leaderlessLimit
	if !mayStop {
		mayStop = sv.AskToStop(ctx)
	}
	if mayStop {
		sv.cfg.Log.Info("the CA bundle has changed: renewing this node's etcd member")
		sv.StepDown(ctx)
		sv.stop()
	}
}
