package api

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"rowlock/internal/cluster/record"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// A connection for streams begins as HTTP, which decides who may have one. Then it is read and written as a client's link is,
// since a mirrored call waits for it. So it cannot come from an http.Client, which would hide its socket.
// A trunk is made likewise.
const streamsProtocol, trunkProtocol = "rowlock-streams", "rowlock-trunk"

// DialStreams connects an owner to an incarnation that keeps copies of its shards.
func (c Client) DialStreams(ctx context.Context, to record.Owner) (*transport.Conn, error) {
	return c.dialConn(ctx, to, "/v1/node/streams?", streamsProtocol)
}

// DialTrunk asks an incarnation to relay, to this node, the links that have the ticket.
func (c Client) DialTrunk(ctx context.Context, to record.Owner, ticket uint64) (*transport.Conn, error) {
	return c.dialConn(ctx, to, fmt.Sprintf("/v1/node/trunk?ticket=%d&", ticket), trunkProtocol)
}

func (c Client) dialConn(ctx context.Context, to record.Owner, path, protocol string) (*transport.Conn, error) {
	req, err := c.newUpgrade(ctx, to.Addr, path+"to="+url.QueryEscape(to.ID), protocol)
	if err != nil {
		return nil, err
	}
	var config *tls.Config
	if c.certs != nil {
		config = c.certs.Dialling()
		config.ServerName = req.URL.Hostname()
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", to.Addr)
	if err != nil {
		return nil, err
	}
	return transport.Upgrade(ctx, conn, config, func(stream net.Conn) error {
		if err := req.Write(stream); err != nil {
			return err
		}
		resp, err := http.ReadResponse(bufio.NewReader(stream), req)
		if err == nil {
			_, err = expect(resp, http.StatusSwitchingProtocols)
		}
		return err
	})
}

// AcceptStreams is the other end of DialStreams, behind package callers. It closes the connection when serve returns.
func AcceptStreams(w http.ResponseWriter, serve func(*transport.Conn)) {
	acceptConn(w, streamsProtocol, serve)
}

// AcceptTrunk is likewise the other end of DialTrunk.
func AcceptTrunk(w http.ResponseWriter, serve func(*transport.Conn)) {
	acceptConn(w, trunkProtocol, serve)
}

func acceptConn(w http.ResponseWriter, protocol string, serve func(*transport.Conn)) {
	type linker interface {
		LinkUpTo(limit int) (*transport.Conn, error)
	}
	hijacked, _, err := switchTo(w, protocol)
	if err != nil {
		return
	}
	defer hijacked.Close()
	if conn, err := hijacked.(linker).LinkUpTo(wire.MaxReply + maxLinkMessage); err == nil { // a trunk carries any reply
		defer conn.Free()
		serve(conn)
	}
}
