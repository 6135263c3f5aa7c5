package api

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"rowlock/internal/cluster/record"
)

// leaseProtocol is what a coordinator's connection to a node is upgraded to.
const leaseProtocol = "rowlock-lease"

// maxLeaseMessage is room for the claims and loads of the most shards that a cluster can have.
const maxLeaseMessage = 1 << 20

// A LeaseLink carries a node's wire.LeaseRequests one way and a coordinator's wire.LeaseReplies the other.
// One goroutine may send while another receives.
type LeaseLink struct {
	io.Closer
	r *bufio.Reader
	w io.Writer
}

// DialLease connects the coordinator at from to a member, through the port that clients use.
// The error has the status http.StatusGone if another incarnation is there.
func (c Client) DialLease(ctx context.Context, from string, to record.Member) (*LeaseLink, error) {
	req, err := c.newRequest(ctx, http.MethodPost, to.Addr, "/v1/lease?"+url.Values{"from": {from}, "to": {to.ID}}.Encode(), nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", leaseProtocol)
	resp, err := c.send(req, http.StatusSwitchingProtocols)
	if err != nil {
		return nil, err
	}
	conn, ok := resp.Body.(io.ReadWriteCloser)
	if !ok {
		resp.Body.Close()
		return nil, fmt.Errorf("%s did not upgrade the connection", to.Addr)
	}
	return &LeaseLink{conn, bufio.NewReader(conn), conn}, nil
}

// AcceptLease is the other end of DialLease.
func AcceptLease(w http.ResponseWriter) (*LeaseLink, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+leaseProtocol+"\r\n\r\n"); err != nil {
		conn.Close()
		return nil, err
	}
	return &LeaseLink{conn, bufio.NewReader(withDeadline{conn, buffered}), conn}, nil
}

// withDeadline gives up on a coordinator that has been silent for far longer than any lease. One that lives dials again.
type withDeadline struct {
	conn net.Conn
	r    io.Reader
}

func (i withDeadline) Read(b []byte) (int, error) {
	_ = i.conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	return i.r.Read(b)
}

// Send writes one message.
func (l *LeaseLink) Send(m interface{ MarshalVT() ([]byte, error) }) error {
	body, err := m.MarshalVT()
	if err == nil {
		_, err = l.w.Write(append(binary.AppendUvarint(nil, uint64(len(body))), body...))
	}
	return err
}

// Receive reads one.
func (l *LeaseLink) Receive(m interface{ UnmarshalVT([]byte) error }) error {
	size, err := binary.ReadUvarint(l.r)
	if err != nil {
		return err
	} else if size > maxLeaseMessage {
		return fmt.Errorf("a lease's message of %d bytes is too big", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(l.r, body); err != nil {
		return err
	}
	return m.UnmarshalVT(body)
}

// Overdue asks the coordinator at addr which incarnations it finds overdue just now. It changes nothing.
func (c Client) Overdue(ctx context.Context, addr string) ([]string, error) {
	return get[[]string](ctx, c, addr, "/v1/overdue")
}
