package api

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// maxLinkMessage is room for the claims and loads of the most shards that a cluster can have.
const maxLinkMessage = 1 << 20

// A Link is a connection between two nodes that has been upgraded from HTTP, and carries messages both ways.
// One goroutine may send while another receives.
type Link struct {
	io.Closer
	r *bufio.Reader
	w *bufio.Writer
}

func (c Client) newUpgrade(ctx context.Context, addr, path, protocol string) (*http.Request, error) {
	req, err := c.newRequest(ctx, http.MethodPost, addr, path, nil)
	if err == nil {
		req.Header.Set("Connection", "Upgrade")
		req.Header.Set("Upgrade", protocol)
	}
	return req, err
}

// Upgrade makes a link to the node at addr.
func (c Client) Upgrade(ctx context.Context, addr, path, protocol string) (*Link, error) {
	req, err := c.newUpgrade(ctx, addr, path, protocol)
	if err != nil {
		return nil, err
	}
	resp, err := c.send(req, http.StatusSwitchingProtocols)
	if err != nil {
		return nil, err
	}
	conn, ok := resp.Body.(io.ReadWriteCloser)
	if !ok {
		resp.Body.Close()
		return nil, fmt.Errorf("%s did not upgrade the connection", addr)
	}
	return &Link{conn, bufio.NewReader(conn), bufio.NewWriter(conn)}, nil
}

// AcceptUpgrade is the other end of Upgrade.
func AcceptUpgrade(w http.ResponseWriter, protocol string) (*Link, error) {
	conn, buffered, err := switchTo(w, protocol)
	if err != nil {
		return nil, err
	}
	return &Link{conn, bufio.NewReader(withDeadline{conn, buffered}), bufio.NewWriter(conn)}, nil
}

func switchTo(w http.ResponseWriter, protocol string) (net.Conn, io.Reader, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, nil, err
	}
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n"); err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, buffered, nil
}

// withDeadline gives up on a node that has been silent for far longer than any lease. One that lives dials again.
type withDeadline struct {
	conn net.Conn
	r    io.Reader
}

func (i withDeadline) Read(b []byte) (int, error) {
	_ = i.conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	return i.r.Read(b)
}

// Send writes one message.
func (l *Link) Send(m interface{ MarshalVT() ([]byte, error) }) error {
	if err := l.Queue(m); err != nil {
		return err
	}
	return l.Flush()
}

// Queue is Send, but the message may wait for Flush.
func (l *Link) Queue(m interface{ MarshalVT() ([]byte, error) }) error {
	body, err := m.MarshalVT()
	if err == nil {
		_, _ = l.w.Write(binary.AppendUvarint(l.w.AvailableBuffer(), uint64(len(body)))) // the next write has its error
		_, err = l.w.Write(body)
	}
	return err
}

// Flush writes what has been queued.
func (l *Link) Flush() error { return l.w.Flush() }

// Receive reads one message.
func (l *Link) Receive(m interface{ UnmarshalVT([]byte) error }) error {
	size, err := binary.ReadUvarint(l.r)
	if err != nil {
		return err
	} else if size > maxLinkMessage {
		return fmt.Errorf("a message of %d bytes is too big", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(l.r, body); err != nil {
		return err
	}
	return m.UnmarshalVT(body)
}
