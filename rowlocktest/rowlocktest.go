// Package rowlocktest gives a test a real node, inside its own process.
//
//	func TestTransfer(t *testing.T) {
//		client := rowlocktest.New(t)
//		...
//	}
package rowlocktest

import (
	"log/slog"
	"testing"

	"rowlock"
	"rowlock/server"
)

// New starts a node with the default settings that no other test shares, and returns a client of it. Both end with the test.
// For other settings or a second client, use [server.Start] with Single and port 0.
func New(t testing.TB) *rowlock.Client {
	t.Helper()
	node, err := server.Start(t.Context(), server.Config{
		Dir: t.TempDir(), Single: true, Listen: "127.0.0.1:0",
		Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	if err != nil {
		t.Fatalf("rowlocktest: %v", err)
	}
	t.Cleanup(func() {
		if err := node.Close(); err != nil {
			t.Errorf("rowlocktest: %v", err)
		}
	})
	client, err := rowlock.Dial(t.Context(), []string{node.Addr()})
	if err != nil {
		t.Fatalf("rowlocktest: %v", err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}
