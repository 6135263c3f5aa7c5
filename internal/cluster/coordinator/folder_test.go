package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
)

// With "--dir /var/lib" or "--dir .", the folder may have an "etcd" that no node made.
func TestANodeDeletesOnlyWhatItsMembersMade(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	stays := map[string]bool{
		"etcd/member/snap/db":                 true,
		"etcd/member/wal/0.wal":               true,
		"etcd/default.etcd/member/wal/0.wal":  true,
		"etcd/CONTRIBUTING":                   true,
		"etcd/CONTRIBUTORS/member/wal/0.wal":  true,
		"etcd/CONTRIBUTORS/list":              true,
		"etcd/MFRGGZDFMZTW/member/snap/db":    false,
		"etcd/MFRGGZDFMZTW/member/wal/0.wal":  false,
		"etcd/NBSWY3DPEB3W/member/wal.tmp/0.": false,
	}
	for path := range stays {
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, []byte("data"), 0o600))
	}
	must(t, os.Mkdir("etcd.sockets", 0o700))
	socket, err := net.Listen("unix", "etcd.sockets/MFRGGZDF") // as release 0.1.0 leaves it
	must(t, err)
	defer socket.Close()
	stays["etcd.sockets"] = false

	ended, end := context.WithCancel(t.Context())
	end()
	New(Config{Dir: "etcd", Log: slog.New(slog.DiscardHandler)}).Run(ended)
	for path, want := range stays {
		data, err := os.ReadFile(path)
		if want && string(data) != "data" || !want && !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s has %q (%v), and should stay: %v", path, data, err, want)
		}
	}
}
