// Package certs makes, loads and checks the certificates by which nodes, admins and clients know each other.
//
//	Authority ── Issue ──► a Folder (ca.crt, tls.crt, tls.key) ── Listening, Dialling ──► a tls.Config for one connection
//
// # Rules
//
//  1. A certificate's common name is its role, and its organizational unit says whose it is: CN=rowlock-client, OU=ledger-7.
//  2. Only a node's may be used by a server, so that no TLS library takes a client for a node.
//  3. Each connection is checked against the files as they are then, so nothing restarts when they are renewed.
//     Files that are no good, or that would lower the holder's role, are not taken up.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"
)

// A Role says what a certificate's holder may do. Each may do all that those before it may.
type Role int

const (
	Nobody Role = iota
	Client      // takes locks
	Admin       // sees every lock, and runs the cluster
	Node        // joins, hands shards over, and reaches etcd
)

func (r Role) String() string { return [...]string{"nobody", "client", "admin", "node"}[r] }

// CommonName is how a certificate states the role. It is the one field by which etcd can admit its peers.
func (r Role) CommonName() string { return "rowlock-" + r.String() }

// An Identity is whom a certificate stands for. It survives the certificate's renewal.
type Identity struct {
	Role Role
	Name string
}

func (id Identity) String() string { return fmt.Sprintf("%s %q", id.Role, id.Name) }

// NamesClient reports whether a caller's name is that of a client's Identity. Without TLS it is an address.
func NamesClient(caller string) bool { return strings.HasPrefix(caller, Client.String()+" ") }

// NamesNode is NamesClient for a node's Identity.
func NamesNode(caller string) bool { return strings.HasPrefix(caller, Node.String()+" ") }

// IdentityOf reads a certificate, and does not verify it.
func IdentityOf(c *x509.Certificate) Identity {
	id := Identity{Name: strings.Join(c.Subject.OrganizationalUnit, "/")}
	for role := Client; role <= Node; role++ {
		if c.Subject.CommonName == role.CommonName() {
			id.Role = role
		}
	}
	return id
}

// Peer returns who is at the other end of a connection: the zero Identity unless a certificate was verified.
func Peer(s *tls.ConnectionState) Identity {
	if s == nil || len(s.VerifiedChains) == 0 {
		return Identity{}
	}
	return IdentityOf(s.VerifiedChains[0][0])
}

var errRole = errors.New("wrong role")

func require(least Role) func(tls.ConnectionState) error {
	return func(s tls.ConnectionState) error {
		if id := Peer(&s); id.Role < least {
			return fmt.Errorf("%w: the certificate is that of %s, and not of a %s", errRole, id, least)
		}
		return nil
	}
}

// Refused reports whether err is one side's verdict on the other's TLS, which trying again will not change.
func Refused(err error) bool {
	op, _ := errors.AsType[*net.OpError](err)
	byPeer := op != nil && op.Op == "remote error"
	byUs := errors.Is(err, errRole) || errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(tls.RecordHeaderError))
	return byPeer || byUs
}
