package coordinator

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"rowlock/internal/certs"
	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
)

// maxSocketFolder leaves room for a name within the 104 bytes of a socket's path.
const maxSocketFolder = 88

// secure makes etcd dial its peers with TLS, and listen only where other users of the machine cannot reach.
func secure(cfg *embed.Config, c Config) (err error) {
	in := func(name string) string { return filepath.Join(c.Certs.Dir, name) }
	cfg.PeerTLSInfo = transport.TLSInfo{
		CertFile: in(certs.CertFile), KeyFile: in(certs.KeyFile), TrustedCAFile: in(certs.BundleFile),
		AllowedCNs: []string{certs.Node.CommonName()}, MinVersion: tls.VersionTLS13,
	}
	cfg.TlsMinVersion = "TLS1.3"
	dir := c.Dir + ".sockets"
	if len(dir) > maxSocketFolder {
		dir, err = os.MkdirTemp("", "rowlock-etcd-")
	} else if err = os.RemoveAll(dir); err == nil {
		err = os.Mkdir(dir, 0o700)
	}
	// A member that is slow to close removes its sockets late, so the next has other names.
	socket := func() []url.URL { return []url.URL{{Scheme: "unix", Host: filepath.Join(dir, rand.Text()[:8])}} }
	cfg.ListenClientUrls, cfg.ListenPeerUrls = socket(), socket()
	return err
}

// DialEtcd connects to the client socket of a member that runs with Config.Certs.
func (k *Keeper) DialEtcd() (net.Conn, error) {
	return k.dial(func(cfg embed.Config) []url.URL { return cfg.ListenClientUrls })
}

// DialPeer connects to its raft socket.
func (k *Keeper) DialPeer() (net.Conn, error) {
	return k.dial(func(cfg embed.Config) []url.URL { return cfg.ListenPeerUrls })
}

func (k *Keeper) dial(socket func(embed.Config) []url.URL) (net.Conn, error) {
	e := k.running()
	if e == nil {
		return nil, errors.New("this node is no coordinator")
	}
	return net.Dial("unix", socket(e.Config())[0].Host)
}

// turn is how far apart the coordinators take up a new CA bundle.
const turn = 2 * time.Second

// followBundle stops a member that dials its peers with an old CA bundle, which etcd reads only when it
// starts. It comes back as any stopped member does. Where a quorum can spare one, they go one at a time.
func (k *Keeper) followBundle(ctx context.Context, roster record.Roster) {
	e := k.running()
	if e == nil || k.cfg.Certs == nil || k.cfg.Certs.Bundle() == k.bundle {
		k.outdated = 0
		return
	}
	if k.outdated == 0 {
		k.outdated = clock.Now()
	}
	place := time.Duration(slices.Index(roster.Nodes, k.cfg.Self))
	if clock.Now().Sub(k.outdated) < place*turn || len(roster.Nodes) > 2 && !k.spare(ctx, roster) {
		return
	}
	k.cfg.Log.Info("the CA bundle has changed: renewing this node's etcd member")
	k.StepDown(ctx)
	stopEtcd(e)
	k.readDisk()
}

// spare reports whether every coordinator votes and no other means to stop, or whether there is no quorum to keep.
// Turns do not keep two apart that have both waited for a third. So each says that it means to before it asks.
func (k *Keeper) spare(ctx context.Context, roster record.Roster) bool {
	k.renewing.Store(true)
	others, _ := k.cfg.Survey(ctx)
	others = slices.DeleteFunc(others, func(s record.Seat) bool { return s.Renewing })
	voting := slices.DeleteFunc(append(others, k.Seat()), func(s record.Seat) bool { return !s.Votes() })
	spare := len(voting) >= len(roster.Nodes) || k.running().Server.Leader() == 0 && clock.Now().Sub(k.outdated) > stuck
	k.renewing.Store(spare)
	return spare
}
